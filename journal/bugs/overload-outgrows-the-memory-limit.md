# A pause in an overload takes a node past its limit on memory

**Open. It has not been traced.** A tester, which was a language model, found it.

Three nodes were shown a machine of 768 MiB, and fitted their budgets to it. They were offered 40,000 trades a second, and one was paused for 15 s. The others then passed the limit, by taking about 500 MiB that no budget counts. Under a real limit they would have been killed.

The next step is a profile of the heap during the pause. Raising the reckoning would only move the limit.

The case is `replicas/pause_in_an_overload_outgrows_the_memory_limit`.
