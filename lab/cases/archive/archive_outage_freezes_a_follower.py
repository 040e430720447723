"""The last transaction of a split's quiet half is only in the archive. While that is away, a follower that had caught
up cannot read it again, and its cut stands still. CONTROL=1 leaves the archive up."""

from following import follow

follow(lambda bucket: setattr(bucket, "fault", lambda: 403), 90)
