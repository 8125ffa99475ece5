package host

import "sync"

// workerPool runs tasks in order on at most maxWorkerCount goroutines. The others wait in a queue. A worker
// stays alive between tasks, so that its stack does not have to grow again.
type workerPool struct {
	maxWorkerCount int
	stopped        <-chan struct{}
	wakeUps        chan struct{}

	mutex                  sync.Mutex
	queue                  []func() // guarded by mutex, like the counts
	workerCount, idleCount int
}

func newWorkerPool(maxWorkerCount int, stopped <-chan struct{}) *workerPool {
	return &workerPool{maxWorkerCount: maxWorkerCount, stopped: stopped, wakeUps: make(chan struct{}, maxWorkerCount)}
}

// submitTask never blocks.
func (p *workerPool) submitTask(task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = append(p.queue, task)
	if p.idleCount > 0 {
		p.idleCount--
		p.wakeUps <- struct{}{}
	} else if p.workerCount < p.maxWorkerCount {
		p.workerCount++
		go p.runWorker()
	}
}

// takeTask returns the oldest task, or nil after counting the caller as idle.
func (p *workerPool) takeTask() (task func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) == 0 {
		p.idleCount++
		return nil
	}
	task, p.queue[0] = p.queue[0], nil
	p.queue = p.queue[1:]
	return task
}

func (p *workerPool) runWorker() {
	for {
		for task := p.takeTask(); task != nil; task = p.takeTask() {
			task()
		}
		select {
		case <-p.wakeUps:
		case <-p.stopped:
			return
		}
	}
}
