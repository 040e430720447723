# `replaceAll` cut its result short

**Status.** Fixed.

**Found by.** A reader of the SDKs, clients, commands and audit, who had written none of them.

**How it showed.** A result of over about four times the text's length lost its end.

**Cause.** The compiler's library doubled its buffer once, whatever was needed, and wrote past its end.

**Fix.** It doubles until the result fits.

**Test.** "text is replaced and trimmed whole", in `sdk/assemblyscript/test/meaning`.

**Cost.** None. A module that is already deployed keeps its old behaviour until it is built and deployed again.
