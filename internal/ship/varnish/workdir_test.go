package varnish

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAnOldFoldersRingYieldsToANewerFolder(t *testing.T) {
	defer func(dir string) { stateDir = dir }(stateDir)
	stateDir = t.TempDir()
	dirs := Config{}.workdirs()
	for age, dir := range []string{dirs[1], dirs[0], dirs[1]} {
		at := time.Unix(int64(1e9+age), 0)
		if err := errors.Join(os.MkdirAll(filepath.Join(dir, ringFolder), 0o700), os.Chtimes(dir, at, at)); err != nil {
			t.Fatal(err)
		}
		if got := (Config{}).workdir(); got != dir {
			t.Errorf("Varnish last started in %s, and the logger reads %s", dir, got)
		}
	}
}

func TestTheEnvironmentNamesTheFolderUnlessAFlagDoes(t *testing.T) {
	defer func(dir string) { stateDir = dir }(stateDir)
	stateDir = t.TempDir()
	t.Setenv("VARNISH_DEFAULT_N", "shop")
	nameOwner(t, filepath.Join(stateDir, "shop", ringFolder), os.Getpid())
	if byDefault, named := (Config{}).workdir(), (Config{Name: "/other"}).workdir(); byDefault != stateDir+"/shop" || named != "/other" {
		t.Errorf("the folders are %s and %s", byDefault, named)
	}
}
