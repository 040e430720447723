"""S3 takes 5 s for every request, so a follower's cut gets over 5 s old. CONTROL=1: S3 takes no time."""

from slowness import follow

follow(5, 12)
