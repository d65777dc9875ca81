//go:build onheap && linux && race

package offheap

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

//test:onheap
func TestTheRaceDetectorSeesTheArrays(t *testing.T) {
	if os.Getenv("TREETOP_TEST_RACE") != "" {
		words := Make[uint64](1 << 20)
		var both sync.WaitGroup
		both.Go(func() { words[7]++ })
		words[7]++
		both.Wait()
		return
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), "TREETOP_TEST_RACE=1", "GORACE=")
	if said, _ := child.CombinedOutput(); !strings.Contains(string(said), "DATA RACE") {
		t.Errorf("a race went unseen: %s", said)
	}
}
