package emulator

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestLatenessVerdict(t *testing.T) {
	var l Lateness
	for range 990 {
		l.record(ms)
	}
	early := l
	for range 10 {
		l.record(time.Second)
	}
	if p99, worst := l.Quantile(0.99), l.Quantile(1); !l.KeptTime() || p99 < ms || p99 > 6*ms/5 || worst < time.Second {
		t.Errorf("with 1%% late: %v", l)
	}
	if recent := l.Since(early); recent.KeptTime() || recent.Packets() != 10 {
		t.Errorf("with all late: %v", recent)
	}
	l.record(Tolerance + 1)
	if l.KeptTime() {
		t.Errorf("with over 1%% late: %v", l)
	}
	early.Missed++
	if early.KeptTime() {
		t.Errorf("with a packet missed: %v", early)
	}
}
