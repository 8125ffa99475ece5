# External job kinds: limits without a sandbox

**Problem.** An operator's command runs on the computer that also relays and keeps custody. A command that leaks memory,
hangs or prints without end must cost one job and not the drone.

This entry was written during the review, from the code. The measurements are the review's.

| Option | Verdict |
|---|---|
| Load the code into the drone's process | A crash takes the relay with it, and Go plugins need cgo |
| A container or a control group per job | Limits the whole process tree, but needs a runtime or delegated privileges on every drone. Not built |
| `RLIMIT_AS` | Refuses programs that reserve address space without using it; see below |
| `RLIMIT_DATA`, a process group and a timeout (chosen) | Needs no privilege. The limit is per process, and it is no sandbox |

| Program, with a limit of 512 MiB | `ulimit -v` | `ulimit -d` |
|---|---|---|
| A Go program that prints its help | Fails at start | Runs |
| `node -e 0` | Fails at start | Runs |
| `python3 -c pass` | Runs | Runs |
| Python allocating 1 GiB | Fails | Fails |

`os/exec` cannot set a resource limit in the child only, so `/bin/sh` sets it and replaces itself with the command, whose
arguments it does not expand. With the temporary directory and the pipes, an empty job takes 5.6 to 7.4 ms, against 1.9 to
2.1 ms for starting the same program directly (three runs on a busy host). That is 2 to 3% of a standard job.

## Estimating the duration

Admission needs an execution time before the job runs, and a command's time follows no formula. The runner takes the
median of the kind's last five jobs of a similar size. A mean would follow one stalled job, and scaling by size is wrong
for a detector, whose time follows the pixel count and not the file size. An overestimate is self-sustaining, since it
refuses the jobs that would correct it, so samples expire after two minutes and the estimate without samples is at most 1 s.

Drones compare their speeds by the estimate for one kind. That was the first kind by name, `hotspot`, which is rarely
run: all drones advertised the 200 ms default, and one hotspot job made a drone look many times faster. It is now the default
kind. The testbed never showed this, because its estimate is a formula of the size alone.
