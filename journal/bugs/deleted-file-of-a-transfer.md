# A deleted file of a transfer stopped the node

**At a transfer's last chunk the store looks for every file that it has staged. If one is gone it asks to begin again, and is sent only what it lacks.**

A tester of the replicas deleted one finished `incoming-` file while a node was being filled. The rename at the adoption failed, which counted as a failed disk, and the node exited.
Reading the code, we found that an unfinished one was made again with zeros for its beginning, and adopted. Such a file now stays unfinished.

To adopt the checkpoint and repair the missing file would be quicker, but the replica would then acknowledge history that it does not have.

The protocol is unchanged. The sender sees a follower that has restarted, and begins again when its patience ends, after 30 s at first. That wait is the cost.
The tests are `files_that_are_deleted_amid_a_transfer_are_taken_again` in `storage`, and `a_follower_that_has_lost_part_of_a_transfer_is_sent_another` in `consensus`.
