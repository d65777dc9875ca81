package sim

import "testing"

func TestAKeyIsFiledUnderItsLongestPrefix(t *testing.T) {
	d, err := newDirectories([]string{"/img/", "/img/0/", "/wh", "S", "Sa", "Sum"})
	if err != nil {
		t.Fatal(err)
	}
	for key, want := range map[string]string{
		"/img/0/a.png": "/img/0/", "/img/1/a.png": "/img/", "/img": "", "/whats-new.html": "/wh",
		"Samantha": "Sa", "Sa": "Sa", "Simon/Discs": "S", "Sydney": "S", "!": "", "Zoe": "",
	} {
		if got := d.names[d.of([]byte(key))]; got != want {
			t.Errorf("%q is filed under %q, not %q", key, got, want)
		}
	}
}
