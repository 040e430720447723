// Where the compiler read a program's text otherwise than TypeScript does. See compiler.js.

import { AssertionKind, Node, NodeKind, Parser, Range, Token, Tokenizer } from "assemblyscript";
import { UPDATES, complain } from "./expressions.js";
import { isProgram, isProgramFile, withLineFeeds } from "./sources.js";

export function parseAsTypeScriptDoes() {
  knowEveryLineEnd();
  endExpressionsAtLineBreaks();
  separateStatements();
  endConditionalsAtCommas();
  unwrapTargets();
  refuseHolesInLiterals();
}

/** A template kept the CR of a CRLF, and only LF ended a `//` comment. */
function knowEveryLineEnd() {
  const { parseFile } = Parser.prototype;
  Parser.prototype.parseFile = function (text, ...rest) {
    this.onComment = (_, comment, range) => {
      if (/^\/\/.*[\u2028\u2029]\s*\S/.test(comment)) complain(this, { range }, "this comment holds U+2028 or U+2029; end its line as usual");
    };
    return parseFile.call(this, text && withLineFeeds(text), ...rest);
  };
}

/** `++`, `--` or `!` at the start of a line was taken for the end of the line before. */
function endExpressionsAtLineBreaks() {
  const { peek } = Tokenizer.prototype;
  Tokenizer.prototype.peek = function (...options) {
    const token = peek.apply(this, options);
    const beginsALine = [Token.Plus_Plus, Token.Minus_Minus, Token.Exclamation].includes(token) &&
      /[\n\r\u2028\u2029]/.test(this.source.text.slice(this.pos, this.nextTokenPos));
    // The parser looks ahead to see whether an expression goes on. `~` can only begin one, as these can.
    return beginsALine && isProgramFile(this.source.normalizedPath) ? Token.Tilde : token;
  };
}

/** `balance -= 1 500` was two statements. */
function separateStatements() {
  const { parseExpressionStatement } = Parser.prototype;
  Parser.prototype.parseExpressionStatement = function (tokens) {
    const statement = parseExpressionStatement.call(this, tokens);
    const needsEnd = statement && statement.expression.kind !== NodeKind.Function && tokens.token !== Token.Semicolon;
    if (needsEnd && isProgramFile(tokens.source.normalizedPath)) this.checkASI(tokens);
    return statement;
  };
}

/** `[1, , 2]` had a zero in it, and `[a, , b]` crashed the build. */
function refuseHolesInLiterals() {
  const { parseExpressionStart } = Parser.prototype;
  Parser.prototype.parseExpressionStart = function (tokens) {
    const node = parseExpressionStart.call(this, tokens);
    if (!node?.elementExpressions?.some(({ kind }) => kind === NodeKind.Omitted) || !isProgram(node)) return node;
    complain(this, node, "this array leaves out an element; give it, or drop a comma");
    return null;
  };
}

/** In `a ? b : c, d`, the `d` was run only if `a` was false. */
function endConditionalsAtCommas() {
  const { createTernaryExpression } = Node;
  Node.createTernaryExpression = (condition, ifThen, ifElse, range) => {
    if (ifElse.kind !== NodeKind.Comma) return createTernaryExpression(condition, ifThen, ifElse, range);
    const [first, ...others] = ifElse.expressions;
    return Node.createCommaExpression([createTernaryExpression(condition, ifThen, first, Range.join(condition.range, first.range)), ...others], range);
  };
}

/** `dues[at]! += 5` changed a copy. A `!` or parentheses round what is assigned mean nothing, so no later step is shown them. */
function unwrapTargets() {
  const isWrapper = (node) => node.kind === NodeKind.Parenthesized || node.assertionKind === AssertionKind.NonNull;
  const unwrapped = (node) => (isWrapper(node) ? unwrapped(node.expression) : node);
  const { createBinaryExpression } = Node;
  Node.createBinaryExpression = (operator, left, ...rest) => {
    const assigns = [Token.Equals, ...UPDATES].includes(operator) && isProgram(left);
    return createBinaryExpression(operator, assigns ? unwrapped(left) : left, ...rest);
  };
}
