// Makes `send(ref).message(...)` send a letter.
//
// AssemblyScript cannot derive one type from another, so `__send` claims to return the object
// itself, and the method called on it is swapped for one that posts. Anything else done with that
// value would treat an envelope as an object, so it is an error.

import { NodeKind } from "assemblyscript";
import { SourceError } from "./declarations.js";
import { meaningsIn } from "./names.js";

const VERBS = ["send", "sendAt"];

export function postingName(message) {
  return `__post_${message}`;
}

export function rewriteSends(sources, kinds) {
  const messages = new Set(kinds.flatMap((kind) => kind.messages.map(({ name }) => name)));
  for (const source of sources) {
    const own = source.statements.flatMap((node) => node.declarations ?? [node.declaration ?? node]);
    const verbs = VERBS.filter((verb) => !own.some((node) => node.name?.text === verb));
    const meanings = meaningsIn(source);
    const isHidden = (name) => meanings.get(name)?.declared || meanings.get(name)?.home;
    const isSend = (node) => node?.kind === NodeKind.Call && verbs.includes(node.expression.text) && !isHidden(node.expression);
    walk(source.statements, (node) => {
      if (isSend(node)) throw new SourceError(node, "name the message: send(ref).message(...)");
      if (node.kind === NodeKind.Call && isSend(node.expression.expression)) {
        rewrite(node.expression, messages);
      }
    });
  }
}

function rewrite({ expression: send, property }, messages) {
  if (!messages.has(property?.text)) {
    throw new SourceError(property ?? send, "only a @message or a @create can be sent");
  }
  property.text = postingName(property.text);
  send.expression.text = `__${send.expression.text}`;
}

/** Visits each node before those inside it. */
function walk(node, visit) {
  if (Array.isArray(node)) return node.forEach((each) => walk(each, visit));
  if (!node?.range || node.kind === NodeKind.Source) return;
  visit(node);
  Object.values(node).forEach((child) => walk(child, visit));
}

/** The compiler has made only the methods that something calls. */
export function markPosted(kinds, program) {
  for (const { node, messages } of kinds) {
    const className = `${node.range.source.internalPath}/${node.name.text}`;
    for (const message of messages) {
      if (program.instancesByName.has(`${className}#${postingName(message.name)}`)) {
        message.posted = true;
      }
    }
  }
}
