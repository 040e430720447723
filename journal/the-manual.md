# The manual, and testing its commands

**Each page has one topic and one reader. Tests run the pages' blocks on a real cluster where one machine is enough, and give every other `hopwire` command to the real parser.**

## The problem

`docs/` had 54,000 words, no index and no glossary. One page of 5,100 words held all that an operator needs, and no page said how to call the HTTP API or what `cluster.toml` may hold.
A fifth of the words were about the insides of the checks and the benchmark. Only the tutorial's commands were run by a test.

## Testing the commands

| Option | Finds | Verdict |
|---|---|---|
| Run every block | Everything | Not tried. Blocks name other hosts, S3 and `systemctl`, or take minutes, as the benchmark does |
| Run the blocks that need one machine | Commands that fail, or depend on a step that the page left out | Kept. Three tests, of 2 to 6 s each on a loaded machine |
| Append `--help` to each command | Unknown flags alone, since clap stops before it asks for required ones | Not built |
| Call the parser in a unit test | Unknown commands and flags, bad values and missing arguments | Kept. It takes 0.2 s. Prose names flags without values, so there it checks only names |

Running the blocks mattered. The parser found nothing wrong, but two blocks could not work as written:

- `curl "$HOPWIRE_URL/v1/sends"`. `hopwire dev` prints three URLs in that variable, with commas between them. That was seen while the test was written.
- The nightly audit of a second day's export, with a `--work` folder that had never read the first. The test failed on it.

The dates in the examples were moved into the past, since a cut in the future is rejected. Taking them from `date` would have failed round midnight.
`join`, `drain`, `replace` and `split` are not run from the pages. Their time depends on the machine's load, and other tests run them.

## Shortening

The pages were already terse, and plainer sentences came out longer. So the manual got shorter only by moving what developers alone need beside the code:
the list of promises, the checker's rules, the simulator, and the benchmark's harder workloads. The index, the glossary, the API and the settings added some back.

## The changelog, name by name

The binaries of `383fbcbf` and `179bcf9f` were compared by their flags, defaults and variables, and as running clusters by their routes, OpenAPI schemas,
metrics and the JSON of 16 commands and 15 routes. The clients' and SDKs' public names were compared in the source.
Every removed flag, route, field and name had its upgrade step, but for two things that no binary shows: bringing a node's key of one's own, and the advice to run a node with a real-time priority.
The promises and the threat model were read against the old ones, and the changelog now lists each that is narrower.

## Files as people save them

Sample files were written again with other line ends, byte order marks, spaces, spellings and slips. None was misread, and nothing crashed.

| File | Variants | As expected | Rejected |
|---|--:|--:|---|
| `send --file`, as lines and as an array | 84 | 30 | 54: not JSON, empty, a wrong property, no such message, or an amount such as `250.0` |
| `cluster.toml` | 29 | 12 | 17: not TOML, or a bad or missing name or value |
| A list of hosts | 11 | 10 | The empty file |
| A token, in its file or in the variable | 20 | 18 | The empty file, which is only called an unknown token |
| A program's tests | 23 | 21 | The empty file, and a terminal's colour codes |

## Links, and the package's manual

The package had only `docs/*.md`, so 107 of its links were dead, and it lacked the SDKs' guides and the known issues.

| Option | Verdict |
|---|---|
| Point those links at the repository's web address | No. The project has none, and a page would then describe another commit than the binary |
| Ship a chosen list of pages | No. The known issues link into the journal, and the list would go stale |
| **Ship every Markdown page and picture, in the repository's layout. A link to source code becomes its text and its path** | Built. It is 4.6 MB, or 1.2 MB compressed |

`scripts/links.py` makes that copy, and checks paths and headings in it and in the repository. It also checks the entries of the journal that comments name. It takes under a second, and needs only Python's own library,
so `scripts/quick` can run it. Given the old package's pages, it reports the same 107. Its first runs also found five comments and two entries that moves of files had just left dead.

## Plainer words

A reader who was new to the project found the prose too compressed to follow, and the known issues written in private terms. The tour was one page of 4,900 words, and is now seven pages of about 6,600.
So our earlier finding held: plain sentences are longer. We accepted that. The README went from 2,400 words to about 1,000, by moving the list of bugs to a page of its own.

## What is left

The scripts in `lab/` are not run from their pages.
