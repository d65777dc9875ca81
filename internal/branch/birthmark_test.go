package branch

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/store"
)

func TestOnlyACopyInTheFoldersPlaceIsDoubted(t *testing.T) {
	if birthOf(t.TempDir()) == "" {
		t.Skip("this file system has no times of birth")
	}
	// start returns whether the folder starts behind, and then has p send a batch.
	start := func(t *testing.T, dir string) (behind bool) {
		time.Sleep(20 * time.Millisecond) // times of birth go by the kernel's tick
		st, err := store.Open(store.Options{Dir: dir, Branch: "b1"})
		check(t, err)
		_, err = checkBirthmark(dir, st, slog.New(slog.DiscardHandler))
		check(t, err)
		behind = st.Health().Behind
		_, err = st.Apply(t.Context(), st.NewBatch("p", st.NextBatch("p")))
		check(t, err)
		if st.Health().Behind {
			t.Error("its only producer has called, but it is behind")
		}
		check(t, st.Close())
		return behind
	}
	for _, how := range []string{"restarted", "moved", "upgraded", "replaced", "overwritten"} {
		t.Run(how, func(t *testing.T) {
			dir, old := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "old")
			start(t, dir)
			check(t, os.CopyFS(old, os.DirFS(dir)))
			start(t, dir)
			switch how {
			case "moved":
				dir = old
			case "upgraded":
				check(t, os.Remove(filepath.Join(dir, BirthmarkFile)))
			case "replaced":
				check(t, os.RemoveAll(dir))
				check(t, os.Rename(old, dir))
			case "overwritten":
				text, err := os.ReadFile(filepath.Join(old, BirthmarkFile))
				check(t, err)
				check(t, os.WriteFile(filepath.Join(dir, BirthmarkFile), text, 0o600))
			}
			if behind := start(t, dir); behind != (how == "replaced" || how == "overwritten") {
				t.Errorf("that it is behind is %t", behind)
			}
			if start(t, dir) {
				t.Error("a plain restart after that is behind")
			}
		})
	}
}

// A life is one run of a branch's folder.
type life struct {
	*testing.T
	*birthmark
}

func begin(t *testing.T, dir string) life {
	if birthOf(t.TempDir()) == "" {
		t.Skip("this file system has no times of birth")
	}
	time.Sleep(20 * time.Millisecond)
	st, err := store.Open(store.Options{Dir: dir, Branch: "b1"})
	check(t, err)
	b, err := checkBirthmark(dir, st, slog.New(slog.DiscardHandler))
	check(t, err)
	return life{t, b}
}

func (l life) send() life {
	time.Sleep(20 * time.Millisecond)
	_, err := l.store.Apply(l.Context(), l.store.NewBatch("p", l.store.NextBatch("p")))
	check(l.T, err)
	return l
}

func (l life) kill() { check(l.T, l.store.Close()) }

func (l life) wantBehind(want bool) {
	defer l.kill()
	if l.store.Health().Behind != want {
		l.Errorf("that it is behind is %t", !want)
	}
}

// Only the birthmark is written over here, in place, as cp does it.
func TestACopyOfARunningBranchShowsIfItIsWrittenOverTheFolder(t *testing.T) {
	for _, c := range []struct {
		name           string
		batch, renewed bool
	}{{"no batch came since", false, true}, {"a batch came since", true, true}, {"it was killed at once", true, false}} {
		t.Run(c.name, func(t *testing.T) {
			if !c.renewed && knownbug.Open(t, 20) {
				return
			}
			l := begin(t, t.TempDir()).send()
			l.renew()
			path := filepath.Join(l.dir, BirthmarkFile)
			copied, err := os.ReadFile(path)
			check(t, err)
			if c.batch {
				l.send()
			}
			if c.renewed {
				l.renew()
			}
			l.kill()
			check(t, os.WriteFile(path, copied, 0o600))
			begin(t, l.dir).wantBehind(c.batch)
		})
	}
}

// Each leaves the very folder that a plain upgrade, or a plain restart, starts on.
func TestAnOldFolderWithNoBirthmarkOrWithItsOwnIsDoubted(t *testing.T) {
	if knownbug.Open(t, 20) {
		return
	}
	for _, how := range []string{"it was copied before the upgrade", "it was moved aside"} {
		t.Run(how, func(t *testing.T) {
			dir, old := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "old")
			begin(t, dir).send().kill()
			check(t, os.Rename(dir, old))
			if how != "it was moved aside" {
				check(t, os.Remove(filepath.Join(old, BirthmarkFile)))
			}
			check(t, os.CopyFS(dir, os.DirFS(old)))
			begin(t, dir).send().kill()
			check(t, os.RemoveAll(dir))
			check(t, os.Rename(old, dir))
			begin(t, dir).wantBehind(true)
		})
	}
}
