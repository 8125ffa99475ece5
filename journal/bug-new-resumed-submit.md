# A resumed submit split its batch, or created its jobs again

**Found by** the second clients tester, a model. A new first file gave a resumed command a second batch, which one `withdraw` missed. An absolute path in place of a relative one created every job again.

**Cause.** The command guessed what an earlier run had done. The label derived from the first path, and each job's key from the path as typed.

**Fix.** The command asks the handheld, through `GET …/jobs/keys`, for the keys of every way to write a file's path. It reuses a key whose job has the file's digest, and that job's label.
A new image gets the key of the shortest unused suffix of its path, which every later run asks for. The formula of a key is unchanged, so the jobs of f086509 are found too. A video is
looked up by its first frame. It keeps the key of its typed path otherwise, because a later frame may have a job although the first has none.

**Rejected.** A label from the key and the directory joins two cards that are mounted in turn. A key from the absolute path repeats the jobs of f086509, and those of `submit .` on a
remounted card. A key from the content would make the first run read the whole card before its first job.

**Tests.** The six tests of `internal/ui/cli/resume_test.go` failed before the fix. Three images and a video that f086509 had submitted also resumed without a new job,
both before and after the upgrade of the handheld.

**Cost.** A command with a key makes one request for each file, and decodes one frame of each video, before its first job; 5,000 files took 2.2 s on a busy host. A resumed one reads its finished images twice. A changed image is
now scanned, where it was refused as a conflict. Two cards that share the key and a file with the same name and content form one batch.
