# A backup went on into zeros

**A backup now stops when its folder is moved or unmounted, or when a file of it is missing or damaged. That holds in a folder and in S3.**

## How it showed

A tester of the surroundings renamed the folder under `backup --follow`, unmounted it, and deleted one file of history. Each time the backup printed new cuts that nothing could restore.
After the deletion a later backup exited with 0. Reading the code for the same mistake, we found that a backup in S3 looked only for each range's last object, and so never missed an older one.

## The cause

The writer made a missing folder or file again, and `set_len` padded the file with zeros up to where it was to append. The check of sizes at the next start then passed.

## The fix

- `backup/src/folder.rs` holds the folder open. Before each write, and after each manifest, the path must still lead to it. It creates only a file that has no history yet.
- Before a manifest is saved, every file of a folder must be there. A range's files are listed again only if their folder's time has changed.
- `backup/src/inventory.rs` checks every file's size, by a listing in a bucket. A single backup does that before it says that it is complete. A follower does it again and again, on a thread.
  In a folder it also refuses a file that begins with zeros, as those do that an earlier release padded.
- `backup/src/scrub.rs` reads all history, by the same rule. A follower gives it a tenth of another thread.
- A writer that finds damage says so in the manifest. The next then reads everything before it goes on, and clears the mark if the file is sound again.

| Option | Verdict |
|---|---|
| Follow the folder, by `openat` | No. After an unmount nobody can reach what it writes, and the path that the operator would restore from has nothing |
| List the whole bucket at every start | No. A follower makes up to 10 million objects a day, and would save nothing for hours |
| List beside the copying, and only stop | No. Under a supervisor, each restart would report cuts until its own listing had ended. Hence the mark |
| Check only sizes | The first fix. A backup with a flipped bit exited with 0 |
| Read all history at every start | No. A follower that restarts would save nothing for hours |

## What it costs

A few `stat` calls for each page, and one for each range and module at each commit. In S3, a request for every 1,000 objects, for at most a tenth of a follower's time. A single backup now reads as much as a full one would write, and a follower never stops reading, which S3 charges for. We measured none of this.
The manifest gains an optional field. A backup whose disk is mounted again under another device number stops, and must be started again.

## Tests

In `backup/tests/folder.rs`: `a_writer_whose_folder_is_moved_or_unmounted_stops_and_makes_nothing`, `a_writer_commits_nothing_once_a_file_is_deleted_or_emptied`,
`a_writer_does_not_build_on_a_file_of_zeros` and `an_old_object_that_is_lost_or_short_is_found_and_stops_later_writers_until_it_is_back`. `a_writer_commits_nothing_once_an_older_file_is_deleted` and `a_writer_does_not_build_on_a_damaged_file_of_the_right_size` are there too.
On real processes, `a_backup_in_s3_that_has_lost_an_old_object_stops` and `neither_a_single_backup_nor_a_follower_goes_on_over_a_flipped_bit`.

## What the fix's tester found

- A follower took an unreadable sector for an outage, and reported cuts meanwhile. In a folder, any failed read now makes the backup suspect, so it reports none until all of it has been read again.
- A single backup failed at the first page that a throttling server refused, and so never succeeded again. Each page now has the command's patience.

The cases `copies/follower_goes_on_over_a_bad_sector` and `copies/throttled_read_back_fails_a_backup` showed those, and are their tests.

## A scrub that never ended

A reader of the code found that a follower's scrub started over at each restart. One that was restarted daily never reached the rest of a history that takes longer to read.
Each manifest now holds the scrub's position, and a follower goes on from there. The test is `a_scrub_reaches_every_file_though_its_writer_restarts_after_each_page`.
The scrub of a suspect bucket started over at each refusal. It now tries each page for 5 minutes, by the loop that a single backup uses.

## A read-back that did not reach the disk

A single backup to a folder read 0 blocks from its device, against 288 once the page cache was dropped. The files that it had just written were all in the cache, so a bad sector passed.
A check now drops each file from the cache before it reads it, with `posix_fadvise`. That covers history, modules, the catalog and the manifest.
`O_DIRECT` would do the same, but needs aligned buffers and is refused by some file systems. The check of sizes still reads the first bytes of each file from the cache, since it runs every few seconds.

It costs a read from the disk of all that is checked, which is its purpose. A cache in the drive or in a file server is beyond its reach.
The test, `history_and_modules_that_were_just_written_are_read_back_from_the_disk`, counts the bytes that the kernel fetched from the device.

## What is left

A follower reports cuts until its scrub reaches a damaged file, or its listing a lost object. No design can close that window.
Take two runs that are the same until the writer last reads some file before it reports a cut. In one the file then rots or is deleted, and in the other it does not. Neither a disk nor S3 tells a writer of that unasked.
So the writer sees the same in both, and a writer that reports the cut in the sound run reports it in the other too. Reading more often only moves that last read.

| Option to narrow it | Why not |
|---|---|
| Read all of history before each cut | A cut would be as old as that reading is long, which is hours for a large backup. It would break the 5 s for every backup, to report sooner on a damaged one |
| Read all of it at each start | A restarted follower saves nothing for those hours, and what rots afterwards is still found late |
| Save at once, and report a cut only after a whole pass | The same is saved and the same can be restored. The lag would then show hours, and could no longer show a follower that has died |

`a_writer_does_not_build_on_a_damaged_file_that_no_scrub_has_reached` demands the second, as the first test of this did, and is expected to fail.
