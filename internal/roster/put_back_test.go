package roster

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAFileThatIsPutUnderAnOpenStoreIsKept(t *testing.T) {
	set := func(s Store, value string) {
		check(t, s.Update(t.Context(), []string{"key"}, func(string, []byte) ([]byte, error) { return []byte(value), nil }))
	}
	for _, how := range []string{"moved", "copied", "swapped out just before a crash"} {
		path, backup := filepath.Join(t.TempDir(), BoltFile), filepath.Join(t.TempDir(), BoltFile)
		set(opened(t)(OpenBolt(backup)), "theirs")
		want, err := os.ReadFile(backup)
		check(t, err)
		store := opened(t)(OpenBolt(path))
		set(store, "ours 1")
		switch how {
		case "moved":
			check(t, os.Rename(backup, path))
		case "copied":
			check(t, os.WriteFile(path, want, 0o600))
		default:
			check(t, store.Close())
			check(t, os.WriteFile(path+".new", want, 0o600))
			store = opened(t)(OpenBolt(path))
		}
		set(store, "ours 2")
		set(store, "ours 3")
		check(t, store.Close())
		if records, _ := opened(t)(OpenBolt(path)).Load(t.Context()); string(records["key"]) != "ours 3" {
			t.Errorf("%s: the store has %q", how, records)
		}
		others, err := filepath.Glob(path + "?*")
		if err != nil || len(others) != 1 {
			t.Errorf("%s: the other files are %v", how, others)
		} else if got, _ := os.ReadFile(others[0]); !bytes.Equal(got, want) {
			t.Errorf("%s: %s is not the backup", how, others[0])
		}
	}
}

func TestAStoreThatIsShortOfDescriptorsSetsNothingAsideAndLosesNothing(t *testing.T) {
	// The limit holds for a whole process.
	if os.Getenv("TREETOP_TEST_ALONE") == "" {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "TREETOP_TEST_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	path := filepath.Join(t.TempDir(), BoltFile)
	store := opened(t)(OpenBolt(path)).(*fileStore)
	short := func(f func()) {
		var limit syscall.Rlimit
		check(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
		f()
		check(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))
	}
	wantFound := func(want int) {
		t.Helper()
		check(t, store.write(map[string][]byte{}))
		if found, _ := filepath.Glob(path + ".found-*"); len(found) != want {
			t.Fatalf("%v are set aside, want %d", found, want)
		}
	}
	_ = replaceFile(path, func(temporary string) []byte { return encodeFile(map[string][]byte{ownFileKey: identify(temporary)}) },
		func(temporary, path string) (err error) {
			short(func() { err = store.install(temporary, path) })
			return err
		})
	wantFound(0)
	check(t, os.WriteFile(path+temporarySuffix, encodeFile(map[string][]byte{"key": []byte("a backup that was swapped out")}), 0o600))
	short(func() { _ = store.write(map[string][]byte{}) })
	wantFound(1)
}

func TestAHardLinkInAnotherFolderIsACopy(t *testing.T) {
	path, link := filepath.Join(t.TempDir(), BoltFile), filepath.Join(t.TempDir(), BoltFile)
	// Two folders can be born in one tick of the clock.
	for tries := 0; birth(filepath.Dir(path)) == birth(filepath.Dir(link)); tries++ {
		if tries == 10_000 {
			knownbug.Lacks(t, "this file system does not tell folders apart")
		}
		link = filepath.Join(t.TempDir(), BoltFile)
	}
	store := opened(t)(OpenBolt(path))
	check(t, store.Update(t.Context(), []string{lastSeatKey}, func(string, []byte) ([]byte, error) { return []byte("seat"), nil }))
	check(t, store.Close())
	check(t, os.Link(path, link))
	for name, wantSeat := range map[string]bool{path: true, link: false} {
		if records, _ := opened(t)(OpenBolt(name)).Load(t.Context()); (records[lastSeatKey] != nil) != wantSeat {
			t.Errorf("original: %t, and the last seat is %q", wantSeat, records[lastSeatKey])
		}
	}
}
