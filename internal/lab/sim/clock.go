package sim

import (
	"sync"
	"time"
)

// origin is when every simulation starts: a midnight, and in the past, as the oracle expects.
var origin = time.Date(2025, time.January, 6, 0, 0, 0, 0, time.UTC)

// A clock runs events in order of time, and those of one time in the order in
// which they were scheduled. Times are durations since origin.
type clock struct {
	now time.Duration
	// events is a heap with four children to a node. container/heap would allocate for each of a billion events.
	events    []event
	scheduled uint64
}

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

func (e *event) before(f *event) bool { return e.at < f.at || e.at == f.at && e.order < f.order }

func (c *clock) time() time.Time { return origin.Add(c.now) }

func (c *clock) after(d time.Duration, run func()) { c.at(c.now+d, run) }

func (c *clock) at(at time.Duration, run func()) {
	c.scheduled++
	e, i := event{max(at, c.now), c.scheduled, run}, len(c.events)
	c.events = append(c.events, e)
	for ; i > 0 && e.before(&c.events[(i-1)/4]); i = (i - 1) / 4 {
		c.events[i] = c.events[(i-1)/4]
	}
	c.events[i] = e
}

// every runs f once each period, for as long as it returns true.
func (c *clock) every(period time.Duration, f func() bool) {
	var tick func()
	tick = func() {
		if f() {
			c.after(period, tick)
		}
	}
	c.after(period, tick)
}

// step runs the next event. There must be one.
func (c *clock) step() {
	first, n := c.events[0], len(c.events)-1
	last, i := c.events[n], 0
	for child := 1; child < n; child = 4*i + 1 {
		least := child
		for other := child + 1; other < min(child+4, n); other++ {
			if c.events[other].before(&c.events[least]) {
				least = other
			}
		}
		if !c.events[least].before(&last) {
			break
		}
		c.events[i], i = c.events[least], least
	}
	c.events[i] = last
	c.events[n], c.events = event{}, c.events[:n]
	c.now = first.at
	first.run()
}

// A pool computes ahead of the clock. Work is started as soon as its inputs are
// known, and awaited by the event that needs its result. Each branch's work is done
// in the order in which it was started, so the number of workers never changes a result.
type pool struct {
	queues  []chan *work
	running sync.WaitGroup
}

type work struct {
	run  func()
	done sync.WaitGroup
}

func newPool(workers int) *pool {
	p := &pool{}
	for range workers {
		queue := make(chan *work, 1<<12)
		p.queues = append(p.queues, queue)
		p.running.Go(func() {
			for w := range queue {
				w.run()
				w.run = nil
				w.done.Done()
			}
		})
	}
	return p
}

// start has run called after the branch's earlier work: at once, if there are no workers.
func (p *pool) start(branch int, run func()) *work {
	w := &work{}
	if len(p.queues) == 0 {
		run()
		return w
	}
	w.run = run
	w.done.Add(1)
	p.queues[branch%len(p.queues)] <- w
	return w
}

func (w *work) wait() { w.done.Wait() }

func (p *pool) close() {
	for _, queue := range p.queues {
		close(queue)
	}
	p.running.Wait()
}
