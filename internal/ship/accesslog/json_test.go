package accesslog

import "testing"

// A line with a key need not be of HTTP at all.
func TestTheFieldsBesideAKeyAreNotGuessedAt(t *testing.T) {
	for fields, want := range map[string]string{
		`"store_code":412`: "boots [1]", `"code":"500"`: "boots [1]", `"result":101`: "boots [1]", `"stock_status":0`: "boots [1]",
		`"method":"bank"`: "boots [1]", `"size":"XL"`: "boots [1]", `"size":10.5`: "boots [1]", `"sent":true`: "boots [1]",
		`"status":"paid"`: "boots [1]", `"status":null`: "boots [1]",
		`"status":404`: "ignored", `"status_code":404`: "ignored", `"method":"PURGE"`: "ignored", `"bytes":"XL"`: "bad",
	} {
		if got := parse(t, Rules{Counters: []string{"requests"}}, `{"key":"boots",`+fields+`}`); got != want {
			t.Errorf("%s gave %s, want %s", fields, got, want)
		}
	}
}
