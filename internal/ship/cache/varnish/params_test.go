package varnish

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"slices"
	"testing"
	"time"
)

func logParams(reclen uint32) []byte {
	order := binary.NativeEndian
	memory := order.AppendUint64(make([]byte, 40), math.Float64bits(60))
	return order.AppendUint64(order.AppendUint32(order.AppendUint32(memory, 16<<10), reclen), 80<<20)
}

func cursorWithParams(memory []byte) *cursor {
	r := &ring{memory: make([]byte, wordsAt), segmentSize: 1, params: params{memory, findReclen(memory)}}
	return newCursor(r, 0)
}

func TestAnUnknownLayoutOfParametersPutsEachLongURLInDoubt(t *testing.T) {
	for _, memory := range [][]byte{nil, make([]byte, 4096), slices.Concat(logParams(8192), logParams(1000))} {
		if c := cursorWithParams(memory); c.mayBeCut(253, 1) || !c.mayBeCut(254, 1) || !c.mayBeCut(3000, 1) {
			t.Errorf("it took the limit to be %d", c.Reclen)
		}
	}
}

func TestAFormerLimitCutsOnlyTheRequestsFromBeforeItsChange(t *testing.T) {
	memory := logParams(1000)
	c, before := cursorWithParams(memory), time.Now().UnixMicro()
	copy(memory, logParams(8192))
	c.noteReclen()
	if later := before + time.Hour.Microseconds(); !c.mayBeCut(999, before) || c.mayBeCut(999, later) || !c.mayBeCut(8191, later) {
		t.Errorf("the former limits are %v", c.FormerReclens)
	}
}

func TestALimitThatWasRaisedBeforeTheLoggerLookedStillCuts(t *testing.T) {
	c, config, before := cursorWithParams(logParams(8192)), Config{Spool: t.TempDir() + "/varnish.spool"}, time.Now().UnixMicro()
	if err := errors.Join(os.WriteFile(config.Spool, nil, 0o600), config.RaiseReclen(func() error { return nil })); err != nil {
		t.Fatal(err)
	}
	c.stockUntil = config.stockUntil()
	if !c.mayBeCut(254, before-1) || c.mayBeCut(254, time.Now().UnixMicro()+1) {
		t.Errorf("the default held until %d", c.stockUntil)
	}
}
