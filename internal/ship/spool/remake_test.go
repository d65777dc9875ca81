package spool

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestAKeeperMakesADeletedSpoolAgainAtOnce(t *testing.T) {
	t.Parallel()
	k := Keeper{Path: t.TempDir() + "/squid.spool", Reserve: 1 << 20}
	_, err := k.Keep()
	err = errors.Join(err, os.Chmod(k.Path, 0o666))
	k.Pause(t.Context(), 0)
	err = errors.Join(err, os.Remove(k.Path))
	k.Pause(t.Context(), time.Hour)
	if info, absent := os.Stat(k.Path); err != nil || absent != nil || info.Mode().Perm() != 0o666 {
		t.Errorf("the spool is %v (%v, %v)", info, err, absent)
	}
}
