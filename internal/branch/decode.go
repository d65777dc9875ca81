package branch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/fernway/treetop/internal/core/item"
)

// A decoder streams the updates of one body to add, which must not keep its
// arguments. It allocates nothing for each update, and holds only one at a time.
type decoder func(body io.Reader, counters []string, add adder) (namings, error)

type adder = func(of item.Space, key []byte, values []uint64) error

// A naming has the counters that some update of a body names, and those that some update does not.
type naming struct{ named, omitted item.CounterSet }

// namings has one for each space. It is zero for a space other than that of objects if no update is in it.
type namings [item.Spaces]naming

// lineBuffer holds the longest TSV line several times over.
const lineBuffer = 16 << 10

var lineReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, lineBuffer) }}

// These stand for the key and its space among the counters' positions.
const keyColumn, ofColumn = -1, -2

var tab = []byte{'\t'}

func decodeTSV(body io.Reader, counters []string, add adder) (n namings, _ error) {
	reader := lineReaders.Get().(*bufio.Reader)
	reader.Reset(body)
	defer func() {
		reader.Reset(nil)
		lineReaders.Put(reader)
	}()
	var columns []int
	values := make([]uint64, len(counters))
	for number, more := 1, true; more; number++ {
		line, err := reader.ReadSlice('\n')
		if err == bufio.ErrBufferFull {
			return n, fmt.Errorf("line %d is too long: a key is at most %d bytes", number, item.MaxKeyBytes)
		}
		more = err == nil
		if !more && err != io.EOF {
			return n, err
		}
		line = bytes.TrimSuffix(bytes.TrimSuffix(line, []byte{'\n'}), []byte{'\r'})
		err = nil
		switch {
		case number == 1:
			columns, err = parseHeader(line, counters)
			for _, column := range columns {
				if column >= 0 {
					n[item.Objects].named = n[item.Objects].named.With(column)
				}
			}
		case len(line) > 0:
			var of item.Space
			var key []byte
			of, key, err = parseRow(line, columns, counters, values)
			if err == nil {
				n[of], err = n[item.Objects], add(of, key, values)
			}
		}
		if err != nil {
			return n, fmt.Errorf("line %d: %w", number, err)
		}
	}
	return n, nil
}

// parseHeader returns the counter that each column holds, or keyColumn or ofColumn.
func parseHeader(line []byte, counters []string) ([]int, error) {
	columns := make([]int, 0, len(counters)+1)
	for name := range bytes.SplitSeq(bytes.TrimPrefix(line, []byte("\ufeff")), tab) {
		column, ok := findColumn(name, counters)
		if !ok {
			return nil, fmt.Errorf("the header names %.40q, but its columns, with tabs between, must be key and any of %s", name, strings.Join(counters, ", "))
		}
		if slices.Contains(columns, column) {
			return nil, fmt.Errorf("the header names %q twice", name)
		}
		columns = append(columns, column)
	}
	if slices.Max(columns) < 0 || !slices.Contains(columns, keyColumn) {
		return nil, fmt.Errorf("the header must name key and at least one of %s", strings.Join(counters, ", "))
	}
	return columns, nil
}

func findColumn(name []byte, counters []string) (int, bool) {
	for i, counter := range counters {
		if string(name) == counter {
			return i, true
		}
	}
	if string(name) == "of" {
		return ofColumn, true
	}
	return keyColumn, string(name) == "key"
}

func parseRow(line []byte, columns []int, counters []string, values []uint64) (of item.Space, key []byte, err error) {
	for i, column := range columns {
		field, rest, found := bytes.Cut(line, tab)
		if found == (i == len(columns)-1) {
			return 0, nil, fmt.Errorf("it must have %d fields, as the header does, with tabs between", len(columns))
		}
		line = rest
		switch {
		case column >= 0:
			values[column], err = parseValue(field, counters[column])
		case column == keyColumn:
			key = field
		case len(field) > 0:
			of, err = item.ParseSpace(string(field))
		}
		if err != nil {
			return 0, nil, err
		}
	}
	return of, key, nil
}

func parseValue(text []byte, counter string) (value uint64, err error) {
	ok := len(text) > 0
	for _, c := range text {
		value = value*10 + uint64(c-'0')
		ok = c-'0' <= 9 && value <= item.MaxValue
		if !ok {
			break
		}
	}
	if !ok {
		return 0, fmt.Errorf("%s must be a whole number from 0 to %d, not %.40q", counter, uint64(item.MaxValue), text)
	}
	return value, nil
}

var errJSONShape = errors.New(`the body must be one object such as {"updates": [{"key": "/a", "requests": 1}]}`)

// decodeJSON uses jsontext because encoding/json would turn a key that is not
// UTF-8 into another key, and needs the whole body in memory.
func decodeJSON(body io.Reader, counters []string, add adder) (namings, error) {
	// Names are few, so repeats are found more cheaply below.
	d := &jsonDecoder{Decoder: jsontext.NewDecoder(body, jsontext.AllowDuplicateNames(true)), counters: counters, values: make([]uint64, len(counters))}
	err := d.body(add)
	return d.namings, err
}

func (d *jsonDecoder) body(add adder) error {
	if err := d.expect('{'); err != nil {
		return err
	}
	if name, err := d.text(nil); err != nil || string(name) != "updates" {
		return errJSONShape
	}
	if err := d.expect('['); err != nil {
		return err
	}
	for number := 1; d.PeekKind() != ']'; number++ {
		err := d.update()
		if err == nil {
			err = add(d.of, d.key, d.values)
		}
		if err != nil {
			return fmt.Errorf("update %d: %w", number, err)
		}
	}
	for _, kind := range []jsontext.Kind{']', '}'} {
		if err := d.expect(kind); err != nil {
			return err
		}
	}
	if _, err := d.ReadToken(); err != io.EOF {
		return errJSONShape
	}
	return nil
}

type jsonDecoder struct {
	*jsontext.Decoder
	counters []string
	namings  namings
	// of, key and values are those of the last update; scratch is for anything else.
	of           item.Space
	key, scratch []byte
	values       []uint64
}

func (d *jsonDecoder) expect(kind jsontext.Kind) error {
	token, err := d.ReadToken()
	if err == io.EOF || err == nil && token.Kind() != kind {
		return errJSONShape
	}
	return err
}

// text reads a string into buffer.
func (d *jsonDecoder) text(buffer []byte) ([]byte, error) {
	if kind := d.PeekKind(); kind != '"' {
		return nil, d.expect('"')
	}
	quoted, err := d.ReadValue()
	if err != nil {
		return nil, err
	}
	return jsontext.AppendUnquote(buffer[:0], quoted)
}

func (d *jsonDecoder) update() (err error) {
	if err := d.expect('{'); err != nil {
		return err
	}
	clear(d.values)
	d.of, d.key = item.Objects, d.key[:0]
	var seen [2 + item.MaxCounters]bool
	var named item.CounterSet
	for d.PeekKind() != '}' {
		d.scratch, err = d.text(d.scratch)
		if err != nil {
			return err
		}
		column, ok := findColumn(d.scratch, d.counters)
		switch {
		case !ok:
			return fmt.Errorf("it names %.40q, but its members must be key and any of %s", d.scratch, strings.Join(d.counters, ", "))
		case seen[2+column]:
			return fmt.Errorf("it names %q twice", d.scratch)
		case column == keyColumn:
			d.key, err = d.text(d.key)
		case column == ofColumn:
			d.scratch, err = d.text(d.scratch)
			if err == nil {
				d.of, err = item.ParseSpace(string(d.scratch))
			}
		default:
			named = named.With(column)
			d.values[column], err = d.value(d.counters[column])
		}
		seen[2+column] = true
		if err != nil {
			return err
		}
	}
	n := &d.namings[d.of]
	n.named, n.omitted = n.named|named, n.omitted|^named
	return d.expect('}')
}

// value takes a number, or one in a string as answers give them.
func (d *jsonDecoder) value(counter string) (uint64, error) {
	raw, err := d.ReadValue()
	if err != nil {
		return 0, err
	}
	if raw[0] == '"' {
		raw = raw[1 : len(raw)-1]
	}
	return parseValue(raw, counter)
}
