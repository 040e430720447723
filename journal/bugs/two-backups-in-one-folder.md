# Two backups wrote one folder

**A backup locks the folder itself, as a node does, and takes the file `lock` again if that is deleted.**

A tester of the surroundings deleted `lock` under a following backup, and started a second. Both ran on, and a restore then failed on a checksum.
The writer had locked a file that can be deleted, and never looked at it again.

To lock only the folder would be simpler, but NFS shows such a lock to no other machine, and the released backup looks only at the file.
So both are held. Before each write, a writer whose file has gone locks the new one, and stops if another has it. That costs two `stat` calls for each page.

`a_deleted_lock_admits_no_second_writer`, in `backup/tests/folder.rs`, shows it.
