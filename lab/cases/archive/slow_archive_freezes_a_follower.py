"""The last transaction of a split's quiet half is only in an archive that takes 1.7 s for a request. A follower's cut
waits while that is read again. CONTROL=1: the archive takes no time."""

from following import follow

follow(lambda bucket: setattr(bucket, "delay", 1.7), 5)
