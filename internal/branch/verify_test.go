package branch

import (
	"os"
	"path/filepath"
	"testing"
)

func TestVerifyFindsAnyFlippedBitOfASmallFile(t *testing.T) {
	dir := t.TempDir()
	check(t, birthmark(filepath.Join(dir, BirthmarkFile)).renew(12))
	for _, name := range []string{stampFile, receiptsFile, feedsFile, settingsFile, importsFile, heardFile, BirthmarkFile} {
		path := filepath.Join(dir, name)
		if name == heardFile {
			check(t, os.WriteFile(path, withSum([]byte(`{"log":{}}`)), 0o600))
		} else if name != BirthmarkFile {
			check(t, replaceSummed(path, []byte("old")))
			check(t, replaceSummed(path, []byte("new")))
			check(t, os.WriteFile(path, []byte("old"), 0o600)) // as after a crash between the two writes
		}
		data, err := os.ReadFile(path)
		check(t, err)
		for bit := range 8 * len(data) {
			data[bit/8] ^= 1 << (bit % 8)
			check(t, os.WriteFile(path, data, 0o600))
			if Verify(dir) == nil {
				t.Errorf("%s passes as %q", name, data)
			}
			data[bit/8] ^= 1 << (bit % 8)
		}
		check(t, os.WriteFile(path, data, 0o600))
		check(t, Verify(dir))
	}
}
