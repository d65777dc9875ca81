package main

import (
	"testing"

	"github.com/fernway/treetop/client"
)

func TestMinCoverage(t *testing.T) {
	for _, test := range []struct {
		flag              string
		missing, branches int
		unverified        *client.Unverified
		taken             bool
	}{
		{"99%", 24, 2400, nil, true},
		{"99%", 25, 2400, nil, false},
		{"99.9 %", 1, 1000, nil, true},
		{"57%", 43, 100, nil, true}, // 0.57 × 100 is under 57 in floating point
		{"100%", 1, 2400, nil, false},
		{"0%", 3, 3, nil, false},
		{"50%", 0, 3, &client.Unverified{}, false},
	} {
		var m minCoverage
		if err := m.Set(test.flag); err != nil {
			t.Fatal(err)
		}
		if err := m.judge(client.Incomplete, test.unverified, test.missing, test.branches); (err == nil) != test.taken {
			t.Errorf("%+v: got %v", test, err)
		}
	}
	for _, flag := range []string{"", "99", "0.99", "101%", "-1%", "1e9%", "NaN%"} {
		if new(minCoverage).Set(flag) == nil {
			t.Errorf("%q is taken", flag)
		}
	}
}
