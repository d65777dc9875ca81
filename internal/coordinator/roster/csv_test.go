package roster

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestParseReadsWhatSpreadsheetsWrite(t *testing.T) {
	want := &Roster{Labels: []string{"region"}, Entries: []Entry{
		{Name: "b1", Kbps: 2000, Labels: map[string]string{"region": ""}},
		{Name: "b2", Kbps: 128, Labels: map[string]string{"region": "Süd, far"}},
	}}
	const version = "# edited from roster version 7"
	layouts := map[string]string{
		"plain":              "name,kbps,region\nb1,2000,\nb2,128,\"Süd, far\"\n" + version + "\n",
		"spaces":             "region, name ,kbps\n \"Süd, far\",b2\u00a0,128\n\n \n,b1, 2000\n" + version,
		"capitals":           "Name,KBPS,region\nb1,2000,\nb2,128,\"Süd, far\"\n" + version + ",,\n",
		"semicolons":         "name;kbps;region\nb1;2.000;\nb2;128,00;Süd, far\n" + version + ";;\n",
		"tabs":               "region\tname\tkbps\n\tb1\t2 000\nSüd, far\tb2\t128.0\n\t" + version + "\t\n",
		"a separator's line": "sep=;\nname;kbps;region\n" + version + "\nb1;2000;\nb2;128;Süd, far\n",
		"all quoted":         "#TYPE Shop\n\"name\",\"kbps\",\"region\"\n\"b1\",\"2,000\",\"\"\n\"b2\",\"128\",\"Süd, far\"\n\"" + version + "\",\"\",\"\"\n",
		"emptied cells":      ",Shops,,,,\n,,,,,\n,name,kbps,region,,\n,b1,2000\n,,,,,\n,b2,128,\"Süd, far\",,,,\n," + version + ",,,,\n,,\n",
	}
	encodings := map[string]func(string) (string, error){
		"UTF-8":             unicode.UTF8.NewEncoder().String,
		"UTF-8 with a mark": unicode.UTF8BOM.NewEncoder().String,
		"UTF-16LE":          unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
		"UTF-16BE":          unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String,
	}
	for layout, text := range layouts {
		for encoding, encode := range encodings {
			for _, end := range []string{"\n", "\r\n", "\r", "\r\r\n"} {
				file, _ := encode(strings.ReplaceAll(text, "\n", end))
				got, err := Parse([]byte(file))
				if _, from := CutVersion([]byte(file)); !reflect.DeepEqual(got, want) || from != 7 {
					t.Errorf("%s, %s, %q: got %+v from version %d, %v", layout, encoding, end, got, from, err)
				}
			}
		}
	}
	if again, err := Parse(want.CSV()); !reflect.DeepEqual(again, want) {
		t.Errorf("CSV reads back as %+v, %v", again, err)
	}
}

func TestParseGivesALabelsValueOneSpelling(t *testing.T) {
	text := []byte("name,kbps,region,Name\na,1,NORTH,Ayr\nb,1,North,Bath\nc,1,North,\nd,1,süd,\ne,1,SU\u0308D,\n")
	r, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(r.Values()); got != "map[Name:[ Ayr Bath] region:[North süd]]" {
		t.Errorf("got %s", got)
	}
	if stored, err := parse(text); err != nil || string(stored.CSV()) != string(text) {
		t.Errorf("a stored roster came back as %+v, %v", stored, err)
	}
}

func TestParseSaysWhatIsWrong(t *testing.T) {
	for text, want := range map[string]string{
		"":                                   "header",
		"b1,128\n":                           "header",
		"b1,128\nname,kbps\nz1,128\n":        `it is "b1,128"`,
		"name kbps\nb1 128\n":                "separated by commas",
		"name,kbps\n":                        "1 to 16384 branches",
		"name,kbps,kbps\nb1,1,1\n":           "twice",
		"name,kbps,a=b\nb1,1,x\n":            "cannot name a label",
		"name,kbps\nb1,128\nb1,256\n":        `line 3: "b1" is already on line 2`,
		"name,kbps\nb1,fast\n":               "line 2: kbps",
		"name,kbps\nb1,0\n":                  "line 2: kbps",
		"name,kbps\nb1\n":                    "line 2: kbps",
		"name,kbps\nb1,128.000\n":            "decimal point",
		"name;kbps\nb1;128,000\n":            "decimal point",
		"name,kbps\nb1,2,000\n":              "column 3, which has no header",
		"name,kbps\n../b1,128\n":             "line 2",
		"name,kbps\ncoordinator,128\n":       "line 2",
		"name,kbps,region\nb1,128,\x1b[2J\n": "control characters",
		"name,kbps,region\nb1,128,S\xfcd\n":  "save the file as CSV in UTF-8",
		"n\x00a\x00m\x00e\x00":               "UTF-16",
		"PK\x03\x04\x14\x00":                 "workbook",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", text, err, want)
		}
	}
}

func BenchmarkParse(b *testing.B) {
	text := []byte("name,kbps,region,town\n")
	for i := range 2400 {
		text = fmt.Appendf(text, "b%04d,2000,r%02d,Town %d\n", i, i%24, i)
	}
	for b.Loop() {
		if _, err := Parse(text); err != nil {
			b.Fatal(err)
		}
	}
}
