# Closures shared a loop's variables, and paid the wrong payee

**Status.** Fixed in [the third engine](../a-third-engine.md). A deployed program keeps the bug until it is built again.

**Found by.** Testers of `80eaa815`, which were language models, by comparing programs with Node.js.

**How it showed.** A handler made a closure for each line of a batch, and called them after the loop. It should have paid bolt 10 and cork 300. It committed, and paid bolt nothing and cork 600.
The audit passed, since it runs the same engine. In short, `for (let i = 0; i < 3; i++) { all.push(() => i); continue; }` gave 3, 3, 3.

**Cause.** In quickjs-ng a closure points at its variable's place in the frame until the scope is closed. Only then does it get a copy of its own. The compiler closed a scope on the ordinary ways out, and missed these:

| Way out | Fix |
|---|---|
| An error that is caught in the same function | A scope's captured variables are closed whenever it is **entered**, so it no longer matters how it was left |
| A `return` that a `finally` overrides | The same |
| An error that leaves a `catch`, whose own variable was then shared | The same, once the entry to that scope stood after the label that catches. It had been dead code before it. This one came from reading the source |
| `continue` in a `for (let ...; ...; ...)`, whose scope is entered only once | The loop's entry in the stack of exits now lies outside its scope, as that of `for ... of` does |
| The next turn of `for (const { a = a } of ...)`, which saw the last turn's value | The scope is entered again before the pattern |

Closing at the label that catches was the first idea, and misses the overridden `return`. The closing must come before the block's functions are made, or they lose its variables.

**Test.** The first five cases of `sdk/typescript/test/engine-cases.js`, each of which fails on `80eaa815`, and the random programs of `statements.test.js`.

**Cost.** One more instruction for each captured variable, each time that its block is entered. [The engine's entry](../a-third-engine.md#what-it-costs) has the total.
