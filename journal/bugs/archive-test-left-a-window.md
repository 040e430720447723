# A test of the archive's outages left a window between two of them

**The test now stops its S3 server before it mends the files.** Its limits, timing and workload are as they were.

`commits_go_on_and_old_reads_say_why_not_while_the_archive_fails` failed once in CI, at a load of about 200. A receipt was answered with 200 where `archive_unavailable` was due.

The test garbles every archived file, checks, mends the files, stops the server, and checks again. Between the mending and the stop the archive was sound. A leader tries its failed blocks again every 500 ms, and keeps one that it has read.
By the log's times the failure was in the second check, so that window is the likely cause. It was not reproduced. A second reader found the test as strict, and no likelier cause.
