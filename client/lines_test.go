package client

import (
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/core/window"
)

func TestALogBatchEndsWhereAWindowCanStart(t *testing.T) {
	const minute, hour, day = 60, 3600, 86400
	for name, c := range map[string]struct {
		hour time.Duration
		// Times are in seconds from now, which is a midnight.
		lines         []int64
		taken         int
		ended, strays []int64
	}{
		"a step":             {0, []int64{-600, -301, -300}, 2, []int64{-600, -301}, nil},
		"an hour of today":   {0, []int64{-5 * hour, -4*hour - 1, -4 * hour}, 2, []int64{-5 * hour, -4*hour - 1}, nil},
		"a day of last week": {0, []int64{-7 * day, -6*day - 1, -6 * day}, 2, []int64{-7 * day, -6*day - 1}, nil},
		"a short hour":       {12 * time.Second, []int64{-3, -3, -2}, 2, []int64{-3, -3}, nil},
		"nearly in order":    {0, []int64{-300, -302, -299}, 3, []int64{-302, -299}, nil},
		"a stray":            {0, []int64{-300, -hour, -299}, 3, []int64{-300, -299}, []int64{-hour, -hour}},
		"the future":         {0, []int64{day, -10 * minute, day}, 3, []int64{-10 * minute, -10 * minute}, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, now := NewLogBatch(c.hour, "requests"), time.Now().Unix()
			for i, at := range c.lines {
				if err := b.AddLine(time.Unix(now+at, 0), "/a", 1); errors.Is(err, ErrBatchFull) != (i >= c.taken) {
					t.Errorf("%s: line %d: %v", name, i, err)
				}
			}
			want := window.Lines{Ended: window.Period{now + c.ended[0], now + c.ended[1]}}
			if c.strays != nil {
				want.Strays = window.Period{now + c.strays[0], now + c.strays[1]}
			}
			if !reflect.DeepEqual(b.lines, want) || b.Largest() != uint64(c.taken) {
				t.Errorf("%s: got %v with %d lines, want %v", name, &b.lines, b.Largest(), &want)
			}
		})
	}
}

func TestAnyNumberOfGapsFitsABatch(t *testing.T) {
	b := NewBatch("requests")
	for n := range int64(100) {
		b.AddGap(time.Unix(10*n+1, 0), time.Unix(10*n+5, 0), strings.Repeat("é\n\x7f", 100))
	}
	told, err := window.ParseLines(b.Only().lines.String())
	if err != nil {
		t.Fatal(err)
	}
	if last := told.Gaps[window.MaxGaps-1]; last.Since != 71 || last.Until != 995 || strings.ContainsAny(last.Reason, "\n\x7f") {
		t.Errorf("the last gap is %+v", last)
	}
}

func TestAStoredBatchKeepsItsFormAndItsMeaning(t *testing.T) {
	b := NewLogBatch(0, "requests", "misses")
	if err := errors.Join(b.AddLine(time.Unix(1000, 0), "/b", 1, 300), b.AddLine(time.Unix(1, 0), "/a", 2, 0)); err != nil {
		t.Fatal(err)
	}
	b.AddGap(time.Time{}, time.Unix(7, 0), "lost")
	b.MarkBytesServed()
	b.MarkPartial("misses")
	b.AllowOverflow()
	b.MarkKeysLeftOut()
	const version1 = "\x01" + `{"counters":["requests","misses"],"keys":2,"partial":["misses"],"may_overflow":true,"lacks_keys":true,` +
		`"lines":{"ended":[1000,1000],"strays":[1,1],"gaps":[{"until":7,"reason":"lost"}],"bytes_served":true}}` + "\n\x02/b\x01\xac\x02\x02/a\x02\x00"
	if stored, _ := b.MarshalBinary(); string(stored) != version1 {
		t.Errorf("it is stored as\n%s", hex.Dump(stored))
	}
	read := new(Batch)
	if err := read.UnmarshalBinary([]byte(version1)); err != nil || !reflect.DeepEqual(read, b) {
		t.Errorf("read %+v (%v), want %+v", read, err, b)
	}
	for n := range len(version1) {
		if read.UnmarshalBinary([]byte(version1[:n])) == nil {
			t.Errorf("its first %d bytes pass for a batch", n)
		}
	}
}
