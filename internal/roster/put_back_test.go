package roster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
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
