package offheap

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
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

func TestMemoryIsTouchedAsTheHeapNearsIt(t *testing.T) {
	// The room is apart from the real heap, whose pages the runtime may give back at any time.
	const ahead = 2 * pieceBytes
	defer debug.FreeOSMemory()
	debug.FreeOSMemory()
	pieces := heapBytes()/pieceBytes + 10
	memory, err := unix.Mmap(-1, 0, pieces*pieceBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	var room Room
	for i := range pieces {
		room = append(room, uintptr(unsafe.Pointer(&memory[i*pieceBytes])))
	}
	if !touch(room[0], 1) {
		t.Skip("the kernel is too old")
	}
	copy(memory, "in use")
	// touched counts the pieces whose middle is in memory.
	touched := func() (n int) {
		for _, start := range room {
			var in byte
			if _, _, err := unix.Syscall(unix.SYS_MINCORE, start+pieceBytes/2, 1, uintptr(unsafe.Pointer(&in))); err != 0 {
				t.Fatal(err)
			}
			n += int(in & 1)
		}
		return n
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go room.TouchAhead(ctx, ahead)
		time.Sleep(time.Second)
		if n := touched(); n < 2 || n == pieces {
			t.Errorf("at first %d of %d pieces are in memory", n, pieces)
		}
		grown := make([]byte, pieces*pieceBytes)
		time.Sleep(time.Second)
		if n := touched(); n != pieces {
			t.Errorf("once the heap has grown, %d of %d pieces are in memory", n, pieces)
		}
		runtime.KeepAlive(grown)
	})
	if !bytes.HasPrefix(memory, []byte("in use\x00")) {
		t.Errorf("the memory has changed to %q", memory[:8])
	}
}
