package roster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	bolt "go.etcd.io/bbolt"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/durable"
)

func TestAnyDamageToTheFileIsRefused(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), FileName)
	store := opened(t)(OpenFile(path, quiet))
	check(t, Update(t.Context(), store, "a", func([]byte) ([]byte, error) { return []byte("value"), nil }))
	check(t, store.Close())
	whole, err := os.ReadFile(path)
	check(t, err)
	refused := func(what string, data []byte) {
		check(t, os.WriteFile(path, data, 0o600))
		if _, err := OpenFile(path, quiet); err == nil || !strings.Contains(err.Error(), "is damaged") {
			t.Fatalf("%s: got %v", what, err)
		}
	}
	for i := range whole {
		refused(fmt.Sprint("cut to ", i), whole[:i])
		for bit := range 8 {
			whole[i] ^= 1 << bit
			refused(fmt.Sprint("a bit of byte ", i), whole)
			whole[i] ^= 1 << bit
		}
	}
}

func TestAFileOfAnEarlierBuildIsConverted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), FileName)
	db, err := bolt.Open(path, 0o600, nil)
	check(t, err)
	check(t, db.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucket([]byte("fleet"))
		check(t, err)
		return bucket.Put([]byte("revocations"), []byte(`{"revocations":{"ab":{"serial":"ab"}}}`))
	}))
	if _, err := OpenFile(path, quiet); !errors.Is(err, errInUse) {
		t.Errorf("while the earlier build runs: %v", err)
	}
	check(t, db.Close())
	old, err := os.ReadFile(path)
	check(t, err)
	for range 2 {
		store := opened(t)(OpenFile(path, quiet))
		l, stop := run(t, store)
		if !l.Revoked("ab") {
			t.Error("the revocation is lost")
		}
		stop()
		check(t, store.Close())
	}
	check(t, os.WriteFile(path, old[:2*os.Getpagesize()], 0o600))
	if _, err := OpenFile(path, quiet); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Errorf("cut to two pages: %v", err)
	}
}

func TestASecondCoordinatorCannotOpenTheSameFile(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "fleet.db")
	opened(t)(OpenFile(path, quiet))
	if _, err := OpenFile(path, quiet); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Fatalf("got %v", err)
	}
}

func TestAFileThatIsPutUnderAnOpenStoreIsKept(t *testing.T) {
	set := func(s Store, value string) {
		check(t, Update(t.Context(), s, "key", func([]byte) ([]byte, error) { return []byte(value), nil }))
	}
	for _, how := range []string{"moved", "copied", "swapped out just before a crash"} {
		path, backup := filepath.Join(t.TempDir(), FileName), filepath.Join(t.TempDir(), FileName)
		set(opened(t)(OpenFile(backup, quiet)), "theirs")
		want, err := os.ReadFile(backup)
		check(t, err)
		store := opened(t)(OpenFile(path, quiet))
		set(store, "ours 1")
		switch how {
		case "moved":
			check(t, os.Rename(backup, path))
		case "copied":
			check(t, os.WriteFile(path, want, 0o600))
		default:
			check(t, store.Close())
			check(t, os.WriteFile(path+".new", want, 0o600))
			store = opened(t)(OpenFile(path, quiet))
		}
		set(store, "ours 2")
		set(store, "ours 3")
		check(t, store.Close())
		if records, _ := opened(t)(OpenFile(path, quiet)).Read(t.Context(), ""); string(records["key"]) != "ours 3" {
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
	tier.Slow(t)
	// The limit holds for a whole process.
	if os.Getenv("TREETOP_TEST_ALONE") == "" {
		alone := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "TREETOP_TEST_ALONE=1")
		if out, err := alone.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	path := filepath.Join(t.TempDir(), FileName)
	store := opened(t)(OpenFile(path, quiet)).(*fileStore)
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
	_ = durable.ReplaceWith(path, func(temporary string) []byte { return encodeFile(map[string][]byte{ownFileKey: identify(temporary)}) },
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
	path, link := filepath.Join(t.TempDir(), FileName), filepath.Join(t.TempDir(), FileName)
	// Two folders can be born in one tick of the clock.
	for tries := 0; birth(filepath.Dir(path)) == birth(filepath.Dir(link)); tries++ {
		if tries == 10_000 {
			knownbug.Lacks(t, "this file system does not tell folders apart")
		}
		link = filepath.Join(t.TempDir(), FileName)
	}
	store := opened(t)(OpenFile(path, quiet))
	check(t, Update(t.Context(), store, lastSeatKey, func([]byte) ([]byte, error) { return []byte("seat"), nil }))
	check(t, store.Close())
	check(t, os.Link(path, link))
	for name, wantSeat := range map[string]bool{path: true, link: false} {
		if records, _ := opened(t)(OpenFile(name, quiet)).Read(t.Context(), ""); (records[lastSeatKey] != nil) != wantSeat {
			t.Errorf("original: %t, and the last seat is %q", wantSeat, records[lastSeatKey])
		}
	}
}
