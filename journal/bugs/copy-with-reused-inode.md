# An old copy with the freed inode numbers passed for the original

Found by a model tester, on ext4 with inodes of 128 bytes, which have no birth time. After `rm data/log/*` and `cp -a`, the replica used the copy's outdated signing state.

**Cause.** Without a birth time, only the inode number was compared.

**Fix.** The manifest then stores the inode's generation, which ext4, XFS and Btrfs change when they reuse a number. Its encoding is unchanged where there is a birth time.
A file handle has the generation too, but that of FUSE can change with each mount.

**Cost.** One `unsafe` call. On such a file system, an earlier release cannot read the new manifests. One with neither value is still unprotected.

**Test.** `detects_a_copy_with_a_reused_inode_number_and_no_birth_time`.
