# Names in enums, namespaces and inherited defaults were taken from the wrong scope

**Status.** Fixed.

**Found by.** A tester of the clients and SDKs.

**How it showed.** Each built, and committed a wrong number. In `enum Rights { READ = 1, ALL = READ | 2 }`, an outer `READ` was taken, and so in the
initializer of a namespace's variable. The second block of a namespace took an outer name before an export of the first. And in
`class Gold extends Plan {}`, a default of `Plan`'s constructor was looked up in `Gold`'s file.

**Cause.** The AssemblyScript compiler works out such initializers in the scope of the file, gives each block of a namespace a scope of its own, and
copies a base's constructor into the subclass.

**Fix.** All fail to build, and say what to write (`lib/names.js`). A name that an enum or a namespace around it declares must be found there. A
namespace has one block. A default that names anything is not inherited across files or namespaces, or by a generic class.

**Test.** The tests of enums, namespaces and inherited constructors in `sdk/assemblyscript/test/scopes.test.js`.

**Cost.** The last two rules refuse some programs that were sound. A module that is already deployed keeps its old behaviour until it is built and deployed again.
