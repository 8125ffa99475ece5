# 643: Other programs could read secrets, and a password was printed

**Found by** independent tests of access rights and of administration. The link in a backup is in [653](bug-653-incomplete-backup-or-restore.md).

| How it showed | Cause | Fix |
|---|---|---|
| A job command or ffmpeg could read the data directory, and with its token request a backup that had the key | Only the keys were hidden | The data directory, the token's file and the client profile are hidden too |
| Under root, a command could unmount the cover or read through `/proc/PID/root` | It kept all capabilities | It keeps only `CAP_DAC_OVERRIDE`, which ffmpeg needs to open another user's video again |
| Without namespaces, ffmpeg ran with only a warning | Only job kinds were refused | `video.CheckPrograms` refuses it too, unless `allow_unisolated_commands` is set, which is now a key of any device |
| A camera's password in the URL's path was in the log, `/healthz` and the console | Only the user information and the query were removed | A named password in the path is replaced |
| The part of such a password after an unescaped `&` was printed, and so was `admin:12/34@camera` | The redaction guessed where a password ends | After a password's name, only the numbers of the channel and stream remain. A URL whose authority may end within its password is reduced to its scheme |

Removing the whole path was rejected, because the channels of one recorder would then have one name.

**Cost.** A job command can no longer keep its files in the data directory, and a container without namespaces scans no video by default.

**Tests.** `field.TestJobCommandCannotReadTheDataDirectoryOrAToken`, `TestNodeThatCannotHideItsSecretsRunsNoFFmpegUnlessAllowed`, `video.TestRedactionRemovesAPasswordFromThePath` and `TestRedactionRemovesAPasswordWithAnySeparator`.

**Open.** A password that is a path segment without a name cannot be recognized. Root can still change root's files, so a node should not run as root.
