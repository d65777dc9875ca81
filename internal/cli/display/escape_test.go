package display

import "testing"

func TestKeysThatLookAlikeAreSpeltApart(t *testing.T) {
	for key, want := range map[string]string{"/é": "/é", "/é\ufe0f": `/é\ufe0f`, "/é\u2800": `/é\u2800`, "/é\U000e0100": `/é\udb40\udd00`} {
		if got := Safe(key); got != want {
			t.Errorf("got %+q, want %s", got, want)
		}
	}
}
