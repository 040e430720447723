"""A log write whose sync failed is read back from the page cache at the next start, and acknowledged, though it is on no disk.

After a failed writeback Linux keeps the pages, marked clean, so the sync at the start returns without writing them. Here c0-b's
ext4 lies on thin storage that is full for a moment. It exits, as it should, and is started again, as docs/operating.md says.
The transaction is then acknowledged while only c0-a has it durably. Promise 1 says that it survives a power cut of all replicas
and the loss of any one disk. It does not. With FAIL=0 the storage is never full, and it does. Needs root, for a loop device.
"""
import fcntl, struct, subprocess
from cluster import dev, verdict
from disks import *

EXT4_IOC_SHUTDOWN, NOLOGFLUSH = 0x8004587D, 2
run = lambda command: subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout

with dev("--controllers", "1") as cluster:
    a, b, c = nodes = group(cluster)
    pool = cluster.dir / "pool"
    image, mount = pool / "image", f"mount -o loop {pool}/image {disk(b)}"
    cluster.kill(b)
    try:
        run(f"mkdir {pool} && mount -t tmpfs -o size=80m tmpfs {pool} && truncate -s 64m {image} && mkfs.ext4 -q -b 4096 {image}")
        run(f"fallocate -l 64m {image} && {mount}")
        cluster.start(b)
        assert cluster.ready(b) and commit(cluster, a, "account:first", "open", {"balance": 1})
        assert until(lambda: view(cluster, a)["leader"], 20)
        time.sleep(3)
        cluster.sever(a, "c0-c")

        # The pool takes back the zeros ahead of the log's end, and then runs out of space.
        if os.environ.get("FAIL") != "0":
            with open(path := newest_segment(b)) as segment:
                for page in range(first := used(path) // 4096 + 2, first + 4):
                    block, = struct.unpack("I", fcntl.ioctl(segment, 1, struct.pack("I", page)))  # FIBMAP
                    run(f"fallocate --punch-hole -o {block * 4096} -l 4096 {image}")
            run(f"cat /dev/zero > {pool}/ballast || true")
        opening = ("account:saved", "open", {"balance": 7, "instrument": os.urandom(15_000).hex()}, "key")
        send(cluster, a, *opening, timeout_ms=100)
        if until(lambda: not is_alive(b), 2, 0.005):
            print(cluster.log(b).splitlines()[-1])
            (pool / "ballast").unlink()
            cluster.start(b)
        else:
            assert os.environ.get("FAIL") == "0", "no sync failed"
        assert commit(cluster, a, *opening)
        time.sleep(2)
        print("acknowledged; c0-c has", view(cluster, c)["consensus"]["last"], "of", view(cluster, a)["consensus"]["last"])

        descriptor = os.open(disk(b), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NOLOGFLUSH))
        os.close(descriptor)
        kill_together(cluster, nodes)
        run(f"umount {disk(b)} && {mount}")
        erase(a)
        for node in nodes:
            cluster.start(node)
        found = until(lambda: balance(cluster, b, "account:saved"), 30)
        print(cluster.command("status").stdout)
        verdict(found != 7, "the account is there" if found == 7 else "the acknowledged account is on no disk")
    finally:
        cluster.kill(b)
        subprocess.run(["umount", "-l", disk(b), pool])
