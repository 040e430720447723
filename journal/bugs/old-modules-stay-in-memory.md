# Every module that was ever deployed is in a node's memory several times over

**Status.** Open. The stop at 4 GiB is prevented, and the memory is as it was.

**Found by.** A tester of the guards, which was a language model.

**How it shows.** After 200 deployments of 1 MB, each node with `--memory 64MiB` had taken about 1,200 MiB, and a restarted one 1,500 to 1,600 MiB, where it reckons with 432.
By the code, the directory's checkpoint would outgrow its frame at 4 GiB, and every replica would panic.

**Cause.** The catalog holds every module. The directory encodes the catalog into each checkpoint, which the store compresses, frames and keeps. A node's notes have a whole catalog too, which is read at each start.

**What was done.** A new module is refused once all of them would pass 1 GiB, before it reaches the log. The test is `a_new_module_is_refused_before_a_checkpoint_would_outgrow_its_frame`.
A cluster that reaches the limit can deploy nothing new, since no module is ever removed.

**A fix to try.** Keep modules as files of the directory's store, named by their hashes, and have the catalog hold only the schemas and the versions in force. It was not attempted.
Fewer copies are not enough, since two of 200 MB already pass the reckoning. Nor can the checkpoint simply leave modules to each node's `programs` folder. That is a cache which may fail to be written, and nothing scrubs or repairs it, while an audit needs every module for ever.

**Case.** `lab/cases/replicas/old_versions_outgrow_a_nodes_memory.py`.
