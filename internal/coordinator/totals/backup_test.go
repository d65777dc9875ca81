package totals

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func backupOf(t *testing.T, s *Store) []byte {
	t.Helper()
	var backup bytes.Buffer
	must(t, s.Backup(&backup))
	return backup.Bytes()
}

// restore has a store absorb a file, and reports whether it has used all of it.
func restore(t *testing.T, s *Store, data []byte) bool {
	t.Helper()
	path := filepath.Join(s.config.Dir, FileName)
	must(t, os.WriteFile(path, data, 0o600))
	err := s.Absorb(t.Context(), func() {})
	if _, gone := os.Stat(path); (err == nil) != (gone != nil) {
		t.Fatalf("it says %v, and of the file %v", err, gone)
	}
	return err == nil
}

// readBackup returns the backup in some bytes.
func readBackup(t *testing.T, path string, data []byte) (*Backup, error) {
	t.Helper()
	must(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	must(t, err)
	t.Cleanup(func() { file.Close() })
	return ReadBackup(file)
}

func TestARestoreAddsToWhatIsStored(t *testing.T) {
	old, present, b := newStore(t.TempDir()), newStore(t.TempDir()), entry(1, 5, 0, 9)
	b.Branch = "b"
	add(t, old, december, entry(1, 5, 0, 100), b)
	add(t, present, december, entry(2, 5, 0, 110))
	if !restore(t, present, backupOf(t, old)) {
		t.Error("the file was left")
	}
	if r := get(t, present, december); len(r.Entries) != 2 || r.Traffic(1) != 119 {
		t.Errorf("got %+v", r)
	}
	config := old.config
	config.Dir, config.Fleet = t.TempDir(), "another"
	if other := New(config); restore(t, other, backupOf(t, old)) || other.HasCounts() {
		t.Error("another fleet has used the file")
	}
}

func TestDamageToABackupCostsOnlyTheRecordThatItHits(t *testing.T) {
	s, path := newStore(t.TempDir()), filepath.Join(t.TempDir(), "backup")
	for _, day := range december.Parts(utc)[:3] {
		add(t, s, day, entry(1, 5, 0, 100))
	}
	sound := backupOf(t, s)
	for i := range sound {
		damaged := bytes.Clone(sound)
		damaged[i] ^= 1 << (i % 8)
		if b, err := readBackup(t, path, damaged); err != nil || !b.Damaged || b.Periods() < 2 {
			t.Fatalf("damage to byte %d gives %+v, %v", i, b, err)
		}
		if b, err := readBackup(t, path, sound[:i]); err == nil && b.Whole {
			t.Fatalf("the first %d bytes pass for all", i)
		}
	}
}
