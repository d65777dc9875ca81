package branch

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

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
		check(t, checkBirthmark(dir, st, slog.New(slog.DiscardHandler)))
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
