# The packaged service could not use another `data_directory`

**Found by** an independent test of the operator's tools, under systemd 252.

**How it showed.** With `data_directory: /mnt/ssd`, or without the key, `export` and `swarmnet-install` succeeded, and the service failed with "read-only file system".

**Cause.** The unit has `ProtectSystem=strict`, which leaves only its `StateDirectory` writable.

**Fix.** The installer writes a drop-in with `ReadWritePaths` and `RequiresMountsFor`, hides the directory from the radios' process, and creates it if it is missing. It binds a directory that `ProtectHome` or `PrivateTmp` hides; my first version refused those, which broke an installation that had worked. It refuses a value that is not on the line of its key.
It does not change the owner of an existing directory, which may be a disk with other files.

**Tests.** `packaging/install_linux_test.go` checks the drop-in for seven ways to write the key. The service was not started under systemd with it.
