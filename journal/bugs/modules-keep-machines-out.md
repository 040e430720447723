# Many deployed modules kept every new machine out

**Status.** Fixed.

**Found by.** A tester of the operator's tools, which was a language model.

**How it showed.** With 110 versions of 1 MB, `replace` and `join` failed with "http2 error" after 31 s. Each try added a node that did not exist.

**Cause.** The answer had the whole catalog in base64. That was more than a node lets its clients' connections hold, so it closed the connection.

**Fix.** The answer has 4 MiB of modules, and the newcomer repeats its request with `modules_from` for the rest (`crates/directory/src/catalog/pages.rs`). Both requests could be repeated already.
A newcomer of an earlier build is still sent everything at once.

The tester suggested that the node start without the modules, and fetch them from its peers. That was not built. A catalog with a current version and no programs would pass every check of freshness, and then call a deployed kind unknown.

**Test.** `small_pages_add_up_to_the_catalog_of_the_first_whatever_is_deployed_meanwhile` in `directory`, and `a_newcomer_takes_the_clusters_settings_and_more_modules_than_one_answer_holds` on processes.

**Cost.** One more request for each 4 MiB of modules. The tokens still come in the first answer, all at once.
