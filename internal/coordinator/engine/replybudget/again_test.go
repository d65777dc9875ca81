package replybudget

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func TestQuickReadersAreAnsweredThoughTheirOutcomesCannotAllWait(t *testing.T) {
	t.Parallel()
	for _, keeps := range []int{crowdLimit / 3, 2 * crowdLimit} {
		inCrowd(t, crowdLimit*3/4, keeps, func(t *testing.T, c crowd) {
			var readers sync.WaitGroup
			for i := range 30 {
				readers.Go(func() {
					if err := c.ask(fmt.Sprint(i%10), 200*time.Millisecond); err != nil {
						t.Errorf("with outcomes of %d bytes: %v", keeps, err)
					}
				})
			}
			readers.Wait()
		})
	}
}
