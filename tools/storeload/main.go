// Command storeload offers the peak scenario's disk load to real stores, one per process, and prints
// the sync latency and the CPU time. journal/store.md has its results.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/vuhara/swarmnet/internal/node/host"
	"github.com/vuhara/swarmnet/internal/store"
	"github.com/vuhara/swarmnet/internal/testbed/evidence/percentile"
)

const droneCount, groupCount = 150, 50

var (
	directory    = flag.String("directory", "", "scratch directory on the disk under test (required)")
	duration     = flag.Duration("duration", 8*time.Second, "duration of the load")
	syncInterval = flag.Duration("sync-interval", store.DefaultSyncInterval, "least time between group commits")
	tuneRuntime  = flag.Bool("tune-runtime", true, "call host.TuneRuntime")
	childIndex   = flag.Int("child", -1, "index of this child process (internal)")
)

func main() {
	flag.Parse()
	if *directory == "" {
		log.Fatal("-directory is required")
	}
	run := runParent
	if *childIndex >= 0 {
		run = runChild
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func runParent() (err error) {
	var mutex sync.Mutex
	var children sync.WaitGroup
	var latencies []time.Duration
	var cpuTime time.Duration
	for index := range droneCount + groupCount {
		children.Go(func() {
			command := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), "-child", strconv.Itoa(index))...)
			command.Stderr = os.Stderr
			output, childErr := command.Output()
			var measured []time.Duration
			mutex.Lock()
			defer mutex.Unlock()
			err = errors.Join(err, childErr, json.Unmarshal(output, &measured))
			if err == nil {
				latencies = append(latencies, measured...)
				cpuTime += command.ProcessState.UserTime() + command.ProcessState.SystemTime()
			}
		})
	}
	children.Wait()
	if err != nil {
		return err
	}
	if len(latencies) == 0 {
		return fmt.Errorf("no write finished within -duration %v", *duration)
	}
	fmt.Printf("%d writes, p50 %v, p99 %v, %.1f cores\n", len(latencies), percentile.Get(latencies, 0.5), percentile.Get(latencies, 0.99), cpuTime.Seconds()/duration.Seconds())
	return nil
}

func runChild() error {
	if *tuneRuntime {
		host.TuneRuntime(1)
	}
	fileSystem, err := host.OpenDirectory(filepath.Join(*directory, strconv.Itoa(*childIndex)))
	if err != nil {
		return err
	}
	loop := host.NewLoop()
	target, err := loop.OpenStoreWith(store.Config{FileSystem: fileSystem, SyncInterval: *syncInterval})
	if err != nil {
		return err
	}
	writesPerSecond, imageShare := 74.0, 4.0/74
	if *childIndex >= droneCount {
		writesPerSecond, imageShare = 400, 0
	}
	var latencies []time.Duration
	image, writeCount, dueAt := make([]byte, 400_000), 0, *duration/4 // Other processes are still preallocating.
	loop.BeforeTick(func() {
		for ; dueAt <= loop.Clock().Now(); dueAt += time.Duration(rand.ExpFloat64() / writesPerSecond * float64(time.Second)) {
			writeCount++
			key, value, startedAt := strconv.Itoa(writeCount), image[:300], time.Now()
			if rand.Float64() < imageShare {
				value = image
			}
			target.Write(func(error) { latencies = append(latencies, time.Since(startedAt)) }, store.Operation{Key: key, Value: value})
			loop.After(300*time.Millisecond, func() { target.Write(nil, store.Operation{Key: key, Delete: true}) })
		}
	})
	ctx, cancel := context.WithTimeout(context.Background(), dueAt+*duration)
	defer cancel()
	loop.Run(ctx)
	return errors.Join(target.Close(), json.NewEncoder(os.Stdout).Encode(latencies))
}
