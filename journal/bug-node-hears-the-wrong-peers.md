# A node refused peers that knew better, and admitted a copy of its cluster

**Fixed, with limits.** Found by testers of the replicas and of the surroundings.

These were five bugs with one cause. [Whom a node hears](whom-a-node-hears.md) has the rule that replaced it, an entry for each bug with its test, and what is left.
