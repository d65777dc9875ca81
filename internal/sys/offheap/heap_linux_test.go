package offheap

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

func TestTheHeapGrowsWhereHugePagesWereAskedFor(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	GrowHeapInHugePages(128 << 20)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	if held := stats.HeapSys - stats.HeapReleased; held > 32<<20 {
		t.Errorf("the heap still holds %d MB", held>>20)
	}
	later := make([]byte, 64<<20)
	address, inside := uintptr(unsafe.Pointer(&later[len(later)/2])), false
	mappings, err := os.ReadFile("/proc/self/smaps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= address && address < to
		} else if inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			return
		}
	}
	t.Errorf("a later object is not in memory with that advice (%v)", err)
}
