package varnish

import (
	"testing"
	"time"
)

func TestAHungToolIsKilled(t *testing.T) {
	began := time.Now()
	_, err := runTool(10*time.Millisecond, make([]byte, chunkSize), "env", "--block-signal", "sleep", "60")
	if took := time.Since(began); err == nil || took >= time.Minute {
		t.Errorf("after %v: %v", took, err)
	}
}
