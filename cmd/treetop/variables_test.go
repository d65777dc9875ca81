package main

import (
	"fmt"
	"testing"

	"github.com/spf13/pflag"
)

func TestAVariableIsReadAsItsFlagIs(t *testing.T) {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	exclude, where, also := flags.StringArray("exclude", nil, ""), flags.StringArray("where", nil, ""), flags.StringSlice("also", nil, "")
	variables := map[string]string{"TREETOP_EXCLUDE": "w_1,h_2\n.tmp\n", "TREETOP_WHERE": "region=far, far,size=big", "TREETOP_ALSO": "requests,misses"}
	err := readVariables(flags, func(name string) string { return variables[name] })
	if got := fmt.Sprintf("%q %q %q", *exclude, *where, *also); err != nil || got != `["w_1,h_2" ".tmp"] ["region=far, far" "size=big"] ["requests" "misses"]` {
		t.Errorf("got %s: %v", got, err)
	}
}
