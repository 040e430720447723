# `hopwire list` took a member's name for a number

**Fixed:** a word is text if its field is. It was a tester's lead.

**How it showed.** For a member named `123`, `hopwire list bill mine 123` was `forbidden`.

**Cause.** The command took any word that is JSON as JSON, and the number 123 is nobody's name. The same held for any field of text, and for `--from` and `--to`.

**Fix.** If a word could be something other than text, the command reads the index's types from `/v1/programs`. Always taking the first word as text would have broken indexes that begin with a number.

**Cost.** One more request for such a list.

**Test.** `a_word_is_text_if_its_field_is`, in `crates/cli/src/list.rs`.
