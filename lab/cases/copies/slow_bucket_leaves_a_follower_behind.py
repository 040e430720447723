"""S3 takes 2 s for every request, and a follower waits for two of them in a row for each cut, or for six after a
change to the catalog. So its cut gets over 5 s old. CONTROL=1: S3 takes no time."""

from slowness import follow

follow(2, 12)
