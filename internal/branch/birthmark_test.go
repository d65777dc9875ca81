package branch

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/testkit/knownbug"
	"github.com/fernway/treetop/internal/wire"
)

func TestOnlyACopyInTheFoldersPlaceIsDoubted(t *testing.T) {
	if birthOf(t.TempDir()) == "" {
		knownbug.Lacks(t, "this file system has no times of birth")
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
		knownbug.Lacks(t, "this file system has no times of birth")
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
	for _, batch := range []bool{false, true} {
		n := start(t)
		if birthOf(n.config.Dir) == "" {
			knownbug.Lacks(t, "this file system has no times of birth")
		}
		want(t, post(t, n, "?producer=p&batch=1", oneUpdate), "200", "")
		path := filepath.Join(n.config.Dir, BirthmarkFile)
		copied, err := os.ReadFile(path)
		check(t, err)
		time.Sleep(20 * time.Millisecond)
		if batch {
			want(t, post(t, n, "?producer=p&batch=2", oneUpdate), "200", "")
		} else {
			want(t, post(t, n, "?producer=p&batch=1", oneUpdate), "200", `"duplicate":true`)
		}
		check(t, os.WriteFile(path, copied, 0o600))
		// The branch is not stopped, since it stands for one that is killed now. Another store stands for the next start's.
		next := t.TempDir()
		begin(t, next).send().kill()
		l := begin(t, next)
		_, err = checkBirthmark(n.config.Dir, l.store, n.log)
		check(t, err)
		l.wantBehind(batch)
	}
}

// Bug 495.
func TestARestartUndoesNoAcceptanceOfACopyThatBeganOnAFullDisk(t *testing.T) {
	n := start(t)
	if birthOf(n.config.Dir) == "" {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
	want(t, post(t, n, "?producer=p&batch=1", oneUpdate), "200", "")
	// Such a start leaves the copy's birthmark in place.
	check(t, os.WriteFile(filepath.Join(n.config.Dir, BirthmarkFile), []byte("1.000000000 "+n.config.Dir+"\n1"), 0o600))
	n.birthmark.made = false
	check(t, n.store.Copied())
	check(t, n.acceptLoss(&wire.Debt{}))

	// The branch is killed now, and another store stands for the next start's.
	next := t.TempDir()
	begin(t, next).send().kill()
	l := begin(t, next)
	_, err := checkBirthmark(n.config.Dir, l.store, n.log)
	check(t, err)
	l.wantBehind(false)
}

// The log was copied before the last batch, and the birthmark after it.
func TestACopyThatWasMadeAcrossTheLastBatchShows(t *testing.T) {
	dir, old := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "old")
	begin(t, dir).send().kill()
	check(t, os.CopyFS(old, os.DirFS(dir)))
	l := begin(t, dir).send()
	l.renew()
	l.kill()
	check(t, os.Rename(filepath.Join(dir, BirthmarkFile), filepath.Join(old, BirthmarkFile)))
	check(t, os.RemoveAll(dir))
	check(t, os.Rename(old, dir))
	begin(t, dir).wantBehind(true)
}

func TestABirthmarkOfAnEarlierBuildIsUnderstood(t *testing.T) {
	for _, own := range []bool{false, true} {
		dir := t.TempDir()
		begin(t, dir).send().kill()
		path, born := filepath.Join(dir, BirthmarkFile), "1.000000000"
		if own {
			born = birthOf(path)
		}
		check(t, os.WriteFile(path, []byte(born+" "+dir), 0o600))
		begin(t, dir).wantBehind(!own)
	}
}
