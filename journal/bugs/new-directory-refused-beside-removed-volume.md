# A new directory was refused while another was given up

**Found by** an independent model tester's script for another bug, in a rerun of all scripts.

**Symptom.** An operator replaced `data` by `second` in the setting, and named the old volume in `storage.removed.volumes`. 0.3.0 started. With the fix
for bare mount points, the node demanded `second/replaced`.

**Cause.** The node did not know the path of the absent volume, so every unknown directory could be its mount point.

**Fix.** After a start, an empty file beside the journal names each volume's ID and a hash of its path. If none of a removed volume's paths is
configured, no directory is its mount point. Without such a file, as at the first start after an upgrade, the refusal stays and names the command.

**Test.** `MountPointTest.newDirectoryNeedsNoDeclarationWhileAnotherPathIsGivenUp` failed without the fix.

**Cost.** One inode and one directory sync per volume and path, once.
