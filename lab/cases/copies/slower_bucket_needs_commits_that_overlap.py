"""S3 takes 3 s for every request, and a follower begins no commit until the last has ended. So its cut gets over 5 s
old. CONTROL=1: S3 takes no time."""

from slowness import follow

follow(3, 30)
