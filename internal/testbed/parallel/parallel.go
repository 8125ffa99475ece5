// Package parallel runs the iterations of a loop on several goroutines.
package parallel

import "golang.org/x/sync/errgroup"

// Run calls visit for each index below count, on at most workerCount goroutines, and waits for the calls.
func Run(count, workerCount int, visit func(index int)) {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error {
			visit(index)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
}
