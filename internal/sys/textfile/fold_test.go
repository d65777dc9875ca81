package textfile

import "testing"

func TestFoldJoinsOnlyNamesThatLookAlike(t *testing.T) {
	seen := map[string]string{}
	for _, alike := range [][]string{
		{"North East", "north\u00a0east", "North  East", "North\u2009East", "North\u3000East", "North \u200bEast", "Nor\u00adth East\u200e", "Ｎorth East"},
		{"NorthEast", "N\u043erth\u0415ast", "\u039dorthEast"},
		{"\u0421\u0435\u0432\u0435\u0440", "C\u0435\u0432ep"},
		{"North-East", "North\u2013East", "North\u2011East"},
		{"King's Lynn", "King\u2019s Lynn"},
		{"Z\u00fcrich", "ZU\u0308RICH"},
		{"Zurich"},
	} {
		want := Fold(alike[0])
		if other, taken := seen[want]; taken {
			t.Errorf("%q and %q are one", other, alike[0])
		}
		seen[want] = alike[0]
		for _, name := range alike {
			if Fold(name) != want {
				t.Errorf("%+q is not %q", name, alike[0])
			}
		}
	}
}
