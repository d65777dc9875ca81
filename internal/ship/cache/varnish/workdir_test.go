package varnish

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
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

func TestNoLinkLeadsOutOfAWorkingFolder(t *testing.T) {
	workdir, outside := t.TempDir(), t.TempDir()
	nameOwner(t, outside, os.Getpid())
	err := errors.Join(
		os.WriteFile(filepath.Join(outside, ringPrefix+"1"), append([]byte("VSLHEAD9"), make([]byte, 4096)...), 0o600),
		os.Symlink(outside, filepath.Join(workdir, ringFolder)),
		os.Mkdir(filepath.Join(workdir, managerFolder), 0o700),
		os.Symlink(filepath.Join(outside, ringPrefix+"1"), filepath.Join(workdir, managerFolder, "_.Params.1")),
		syscall.Mkfifo(filepath.Join(workdir, managerFolder, "_.index"), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	if p, _ := processIn(workdir, ringFolder); p.pid != 0 {
		t.Error("it has read an index")
	}
	if _, err := openRing(workdir); errors.Is(err, errUnknownLayout) {
		t.Error("it has read a ring")
	}
	if mapParams(workdir).memory != nil {
		t.Error("it has read parameters")
	}
	if !t.Failed() { // it would wait for ever
		processIn(workdir, managerFolder)
	}
}
