//go:build linux

package spool

import (
	"compress/gzip"
	"errors"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"testing"
)

func TestAnEarlierSpoolOfSquidsMovesToItsFolderAndIsReadOnce(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"4b159d91", "e805e1da"} {
		s := &shop{TB: t, path: t.TempDir() + "/squid.spool"}
		fixture, err := os.Open("testdata/squid-" + release + ".spool.gz")
		s.check(err)
		unpacked, err := gzip.NewReader(fixture)
		s.check(err)
		text, err := io.ReadAll(unpacked)
		s.check(errors.Join(err, fixture.Close(), os.WriteFile(s.path, text, 0o600)))
		s.start()
		s.reloadCache()
		for range 2 {
			c, err := s.spool.Read(s.at, 1<<15)
			s.check(err)
			s.got.Write(c.Lines)
			s.at, s.breaks = c.Next, append(s.breaks, c.Breaks...)
		}
		s.check(errors.Join(MakeSquidsFolder(s.path), MakeSquidsFolder(s.path)))
		s.expect(string(text[headerSize:]) + s.write(lines("still open", 3)))
		s.start()
		s.reloadCache() // by its first path, as with the earlier settings
		s.expect(s.write(lines("opened again", 3)))
		if s.spool.file.path != s.path+".d/squid.spool" {
			t.Errorf("the file is %s", s.spool.file.path)
		}
		s.check(errors.Join(s.spool.Close(), s.cache.Close()))
	}
}

func TestNoLinkInSquidsFolderIsFollowed(t *testing.T) {
	t.Parallel()
	plants := map[string]func(secret, file string) error{
		"a link":                os.Symlink,
		"a link to nothing yet": func(secret, file string) error { return os.Symlink(secret+".new", file) },
	}
	if os.Getuid() == 0 {
		plants["a hard link"] = os.Link
	}
	for name, plant := range plants {
		dir := t.TempDir()
		path, secret := dir+"/squid.spool", dir+"/secret"
		err := errors.Join(MakeSquidsFolder(path), os.WriteFile(secret, []byte("secret"), 0o600), plant(secret, Locate(path)))
		if os.Getuid() == 0 {
			err = errors.Join(err, os.Chown(path+".d", 1, -1))
		}
		if err != nil {
			t.Fatal(err)
		}
		_, keeping := Keep(path, 1<<20)
		_, reading := Open(path)
		witnessing := (&SquidWitness{Path: path}).Open()
		text, err := os.ReadFile(secret)
		_, absent := os.Stat(secret + ".new")
		if keeping == nil || reading == nil || witnessing == nil || SetOff(path, true) == nil || string(text) != "secret" || absent == nil {
			t.Errorf("%s was followed: %v, %v, %v; the file has %.20q (%v)", name, keeping, reading, witnessing, text, err)
		}
	}
}

func TestOnlySquidsSpoolGetsAFolder(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/nginx.spool"
	if err := MakeSquidsFolder(path); err != nil || Locate(path) != path {
		t.Errorf("the file is %s (%v)", Locate(path), err)
	}
}

func TestSquidsSpoolIsInItsFolderWhicheverOfTheTwoIsDeleted(t *testing.T) {
	t.Parallel()
	for _, deleted := range []string{"", ".d"} {
		path := t.TempDir() + "/squid.spool"
		err := errors.Join(MakeSquidsFolder(path), os.Remove(path+deleted))
		located := Locate(path)
		err = errors.Join(err, MakeSquidsFolder(path))
		if err != nil || located != path+".d/squid.spool" || !hasFolder(path) || !hasLink(path) {
			t.Errorf("without squid.spool%s the file is %s (%v)", deleted, located, err)
		}
	}
}

func TestTheKeeperGivesSquidsSpoolBack(t *testing.T) {
	squid, err := user.Lookup(squidsUser)
	if err != nil || os.Geteuid() != 0 {
		t.Skip("only root can give a file to Squid's user")
	}
	path := filepath.Join(t.TempDir(), squidsName)
	err = MakeSquidsFolder(path)
	_, first := Keep(path, 1<<20)
	file := Locate(path)
	err = errors.Join(err, first, os.Chown(file, 0, 0), os.Chown(filepath.Dir(file), 0, 0), os.Chmod(file, 0o444))
	if _, second := Keep(path, 1<<20); err != nil || second != nil {
		t.Fatal(err, second)
	}
	for _, name := range []string{file, filepath.Dir(file)} {
		if info, err := os.Stat(name); err != nil || strconv.Itoa(ownerOf(info)) != squid.Uid || info.Mode()&0o200 == 0 {
			t.Errorf("Squid cannot write to %s (%v)", name, err)
		}
	}
}
