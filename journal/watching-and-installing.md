# Watching and installing

**Decision.** Prometheus gets a role of its own, which opens only `/metrics`. The Debian package is made by `dpkg-deb` from the release binary, and
never starts or restarts a node. Before, scraping took a token that could move money, and installing took a checkout.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who may scrape | The role `monitor` | Open metrics tell any stranger the network's volume. An auditor reads every balance |
| What it may see | `/metrics`, beside the public `/healthz` and `/readyz` | `/v1/node` and `/v1/cluster`, which name members and objects |
| How to pack | A script round `dpkg-deb` and `dpkg-shlibdeps` | `cargo-deb` would be one more tool for CI to compile |
| The unit | One instance for each node's name | One unit, with the name in a file that must be edited |
| An upgrade of the package | Restarts nothing | Debian's custom of restarting could stop two replicas of a group at once |
| `cargo install` in CI | No: `scripts/test-install cargo` is run by hand | It is a second release build |

Many checks of privacy ask only whether the caller is a member, so a new role would pass them as an auditor does. The routes' rule therefore lists
the roles that it admits, and the test of every route against every role has the monitor.

A node that starts while the directory is down believes tokens on the word of the directory's replicas, who kept track only of operators' revocations.
They now do so for monitors' too. Otherwise a revoked monitor could have scraped such a node.

A wrong guess: that a scrape names every metric. The library leaves out a family with no series, so the test of the rules' names excuses two.

Both installs settled trades on three nodes outside the checkout, with none wrong and a sound audit. A package of a debug build was also installed with `dpkg`
in a bare Debian 12, where its nodes ran as `hopwire`, a fourth joined, and a purge kept the data.

`scripts/test-install cargo --debug` passed again once the console had its new views, with none wrong in 287 requests.

| Package | How it is tested outside the checkout | In CI |
|---|---|---|
| The Python client | Its tests import the wheel that is built from its source distribution | Yes |
| The TypeScript client | Its tests run in a scratch folder, on what `npm pack` makes | Yes |
| The three SDKs | The binary carries them. `hopwire new` and `hopwire test` run in a scratch folder | Yes |
| The Rust client | `scripts/test-clients rust_package` runs the unpacked crate's 34 tests, against stand-ins for nodes | Only its build |

## What is left

- The dashboard's queries all return data from a real Prometheus, but Grafana has not drawn it.
- The unit passes `systemd-analyze verify`, and its command runs the main job, but no running systemd has started it.
