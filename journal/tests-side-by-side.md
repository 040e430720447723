# Running the tests side by side

**`scripts/test` runs the workspace's tests with nextest, in two runs at once: those in real time, and the simulated ones at the lowest priority.**
The few that hold a node to a time run last, when the machine is quiet.
`.ci/run` runs the lints and the large models beside it. [The later order of the parts](#shortening-a-run) is at the end. A part that fails does not stop the others.

The joined tree has over 1,900 tests, and CI should take half an hour on 32 cores. Tests on real clusters mostly wait, and simulated ones only compute.

| Option | Verdict |
|---|---|
| `cargo test` (before) | It runs one test binary at a time, so the waiting and the computing never overlap, and a hang never ends. Not timed on this tree |
| One nextest run, a test for each core | Tried. Each test is a process, so the harness's limit on clusters does nothing. With 32 clusters beside other work the load passed 500 |
| **Two runs, and four cores for each cluster** | Chosen. The 1,078 tests in real time took 848 s at a load of about 200, with nine failures of 90 s each among them |
| Retrying failed tests | No: a fault test must not be run again until it passes |

The large models took 1,434 s two at a time, and the longest 684 s. Now one runs for each 20 GB of memory.
The join had dropped the VM's tests in a release build, which are back.

On a machine that is busy with other work the simulated tests starve, so a run there says little about the time.

## What looked like flakes

| Test | Cause | Change |
|---|---|---|
| `crowding::bodies_of_any_shape…` | **The product.** See below | An option of the allocator |
| `ways_out::a_controller_that_is_put_back…` | The balancer had moved a replica, so a fourth disk had everything, and the controller rightly went on | The balancer is off in the harness's `apart` clusters, as in `dev --apart`, and for `forgeries` |
| `regions::a_broken_link…` | It waited for a replica at a node that it had left | It asks every node, and still demands three that keep up |
| `splitting::the_feed…` | The balancer was moving the child, so the order to split it was refused | It gives the order again after that one refusal |
| `hops::a_program_stays_on_a_node…` | It counted resumptions, but a program is also suspended when a local replica is in its turn | It counts hops |
| `chaos`'s `replicas_move_while…` | Every promise held, but with seed 3869985727 each of eight orders to move met a node that had no directory | A storm whose orders all met a fault is judged, and then another is drawn. An order before the faults was tried first, but let the test pass with no move among them. An order that fails is now followed by another every 200 ms, at any node, and a failed read of the placement is judged too. One storm still cannot be demanded: even so, that seed took no order for 16 of its 20 s |
| `test_openapi.py` | The cluster retires a revoked node, which overtook the test's drain | It drains first |
| `dev::dev_add_grows…` | Not known: `dev` exited once as it resumed, and not in 26 tries. The test did not wait for one of the killed nodes to let go of its folder | It waits, and shows what `dev` says. It then passed 51 times of 51 |
| `secrets::with_no_tide…` | Not known: an offer took a second attempt once, at a load of 500, and not in 62 more runs | None |

## On starved cores

To find what a busy machine would fail, 326 tests on real processes ran four at a time on four cores, beside a build and other clusters. Two failed.
Reading the newest tests found two more races, which had not shown in eight runs of each.

| Test | Cause | Change |
|---|---|---|
| `crowding::gathered_small_adds…` | The flood unseated a leader, which is [a known issue](bugs/flood-refuses-light-callers.md) of starved machines, and is still open | None in the test. It and 28 others that depend on time run after the simulations |
| `authors::a_rust_version_takes_over…` | A deployment outlasted the command's default patience of 5 s | The tests' deployments have 90 s, as their sends do |
| `surroundings::…through_nginx…` | It read the access log at once, but nginx logs after it answers | It waits for the line |
| The same, in its first request | **The product:** [a failed write hid the proxy's answer](ordinary-surroundings.md) | The client reads on |

Running every test in real time on a quiet machine was not chosen: by the parts' times it would add about seven minutes.
Python's packages are now pinned, since a new release of a linter could fail an unchanged tree.

## The allocator

A burst of 100 bodies, each of which takes about 15 MB while it is parsed, grew a node far beyond that, though one thread parsed them in turn.
Our first guesses were the connections' buffers and a compilation in the background. But the growth came only with the bodies that are parsed.
jemalloc does not split a free run that is over 64 times what it needs, and takes fresh pages until the old ones decay.

| jemalloc's options | A node's peak in MB, from 49 |
|---|---|
| The defaults | 192, 240, 251, 294, 315 |
| **`lg_extent_max_active_fit:20`** | 86, 87, 87 |
| `dirty_decay_ms:0` | 78, but every freed run then goes back to the kernel |

The effect on speed, and on fragmentation over days, has not been measured.

## Shortening a run

A run had grown to about 35 minutes, and there was no quick test. The aim is under 20, with every test that can fail and as many fresh seeds. **It is missed:** whole runs on a quiet machine took 1,851 s on `1905fb37` and 1,535 s on `a0dd6e28`.

| Option | Verdict |
|---|---|
| Begin the builds before the installs | Built |
| Run the clients, the check from outside and the package beside the tests in real time | Built, but one at a time, so that they add only one cluster |
| Run the simulator in the scheduler's idle class, through the cases too | Built. At `nice -n 19` its hundreds of threads together weigh as much as several ordinary ones |
| Compile the simulator's tests at `opt-level=3`, with the same assertions | Built. See below |
| Run a case for every four cores, and not every eight | Built. All 29 passed three at a time on four cores that builds also used. They took 1,103 s between them, and about 400 s of processor time |
| Move the cases of open bugs to `scripts/nightly` | Built. They could not fail a run |
| Run the large models only when `lab/spec` changes | No. They can fail, and they fit beside the rest |
| Run the cases or the timed tests beside the other clusters | Not tried. A flaky run costs more than a slow one |
| Optimise the whole debug build more | Not tried. It would lengthen the first stage, and change the speed of the nodes that floods are sized for |
| Give the simulator's tests mimalloc | No. `malloc` and `free` were about 6% of one profile |

We had guessed that the simulator's scripted scenarios were cheap beside its seeds. They are not: of its 724 tests, over a fifth need more than 3 s of processor time, and five took over three minutes each on four busy cores.
These are single runs on a busy machine, in seconds of processor time. The second column's build was incremental, and the gap between it and the third is probably noise.

| Test | `opt-level=1`, incremental | `opt-level=1` | `opt-level=3` |
|---|--:|--:|--:|
| `broken_links::a_bearer_that_is_lost_is_replaced` | 14.4 | 17.2 | 15.5 |
| `contention::three_counters_at_once` | 7.9 | 8.6 | 5.6 |
| `directory::wait::jitter_is_filtered_out` | 30.0 | 32.0 | 14.3 |
| `seeds::a_send_that_grew_old_for_want_of_room…` | 8.8 | 15.4 | 6.2 |
| Compiling the workspace's part | | 319 | 541 |

So `scripts/quick` cannot run every scripted scenario, as we had planned. It leaves out 16 modules and the sweeps, which keeps about 430 tests. After a change of one line in `gateway` it took 156 s on four busy cores, of which 8 s were the build.

The first run in the new order shared its 32 cores with several builds and test suites, at a load of 100 to 180. The debug build took 468 s, the installs 187, the Python client 132, the TypeScript client 133 and the check from outside 137.

In the run of 1,535 s the builds had ended by second 593, and the simulator by second 1,001. The path that counts is the debug build, the tests in real time, the cases and the timed tests, one after another.
The tests in real time take 922 s of it, since only eight clusters run at once. On a warm build and a quiet machine they took about nine minutes with sixteen at once, which would still leave the run at about 19 minutes at best.
We left it at eight. A cluster that is starved can fail its test: with six clusters on one core `large_payments_apply_exactly_once…` failed 9 times of 12, and with three it passed 6 of 6. It had failed once in a run of the suite at a load of 400, and then passed 72 times with cores to spare.
