package branch

import (
	"sync"
	"time"
)

// diskPatience is how long a reply waits for a small file.
const diskPatience = time.Second

// A scribe writes a file on behalf of replies, which a hung disk must not stop. The zero scribe is ready.
type scribe struct {
	mu sync.Mutex
	// done is closed when the write that is under way ends, which is overdue after due. It is nil if there is none.
	done chan struct{}
	due  time.Time
}

// write runs one save at a time, and waits for it until it is overdue. While an earlier
// one is overdue it does nothing, so its caller must be one that will be told again.
func (s *scribe) write(save func()) {
	for started := false; !started; {
		s.mu.Lock()
		started = s.done == nil
		if started {
			s.done, s.due = make(chan struct{}), time.Now().Add(diskPatience)
			go func() {
				save()
				s.mu.Lock()
				defer s.mu.Unlock()
				close(s.done)
				s.done = nil
			}()
		}
		done, due := s.done, s.due
		s.mu.Unlock()
		select {
		case <-done:
		case <-time.After(time.Until(due)):
			return
		}
	}
}
