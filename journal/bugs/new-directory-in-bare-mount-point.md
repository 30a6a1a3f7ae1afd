# A new directory was formatted in its bare mount point

- **Found by** a model tester, in the project's own record.
- **Cause.** A first start and an added directory need no acceptance, and no record says where their disks belong. The later mount hid acknowledged replicas.
- **Fix.** A node exits if a directory has neither marker nor checkpoint, and lies below an entry of `/etc/fstab` that is not mounted.
- **Rejected.** An acceptance for every directory on the root file system, which every local cluster would need.
- **Test.** `ConfiguredMountsTest`.
- **Limit.** A mount that only a systemd unit or a container runtime defines is not checked.
