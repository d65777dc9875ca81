package receive

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// decodeOTLP makes a line of JSON of each record, as other collectors would send it. The time at
// which it was observed is left out, so a record that was read twice gives the same line.
// The resource is the collector's machine or service, so the parser is not given it.
func decodeOTLP(body []byte, mediaType string, seed uint64) (records []Record, err error) {
	// LogsData has the one field of an export request, whose own package would bring in a gRPC gateway.
	var data logs.LogsData
	switch mediaType {
	case protobufType:
		if prepare(body, data.ProtoReflect().Descriptor(), deepest) > mostParts {
			return nil, errTooLarge
		}
		err = proto.UnmarshalOptions{RecursionLimit: deepest}.Unmarshal(body, &data)
	case "application/json":
		if bytes.Count(body, []byte("{")) > mostParts {
			return nil, errTooLarge
		}
		err = protojson.UnmarshalOptions{DiscardUnknown: true, RecursionLimit: deepest}.Unmarshal(body, &data)
	default:
		err = errNotOTLP
	}
	// Any other message has only unknown fields, and must not pass for an empty one.
	isEmpty := len(bytes.Trim(body, "{} \t\r\n")) == 0 || bytes.Contains(body, []byte(`"resourceLogs"`))
	if err != nil || len(data.ResourceLogs) == 0 && !isEmpty {
		return nil, errNotOTLP
	}
	var scratch []byte
	var sums summer
	written := 0
	for _, resource := range data.ResourceLogs {
		ofResource := xxh3.HashSeed(appendObject(nil, resource.GetResource().GetAttributes()), seed)
		for _, scope := range resource.ScopeLogs {
			for _, record := range scope.LogRecords {
				scratch = appendRecord(scratch[:0], record)
				written += len(scratch)
				if len(records) == MostRecords || written > mostLineBytes {
					return nil, errTooLarge
				}
				r := sums.identifyOTLP(record, ofResource)
				r.Line = bytes.Clone(scratch)
				records = append(records, r)
			}
		}
	}
	return records, nil
}

// identifyOTLP is like identify, but returns no Line. The offset may be an attribute, or a field of a body that is a map.
func (s *summer) identifyOTLP(record *logs.LogRecord, seed uint64) (r Record) {
	hasID, log, offset := false, seed, int64(-1)
	for _, a := range record.Attributes {
		switch fieldRoles[a.Key] {
		case namesLog:
			log += xxh3.HashStringSeed(a.Value.GetStringValue(), seed)
		case isID:
			hasID = true
		case isOffset:
			hasID, s.text = true, appendValue(s.text[:0], a.Value)
			if n, isNumber := parseOffset(s.text); isNumber {
				offset = n
			}
		}
	}
	if !hasID {
		if fields := record.GetBody().GetKvlistValue(); fields != nil {
			r = s.identify(appendObject(nil, fields.Values), xxh3.HashSeed(appendObject(nil, record.Attributes), seed))
			r.Unstamped = cmp.Or(r.Unstamped, r.Sum) // the record's own time may be the line's
		}
		return r
	}
	s.place, s.text = appendObject(s.place[:0], record.Attributes), append(s.text[:0], record.GetBody().GetStringValue()...)
	r.Extent = extentOf(log, offset, s.text)
	var hasTime bool
	r.Sum, hasTime = sumAt(s.place, s.text, seed)
	if !hasTime {
		r.Sum = xxh3.Hash128Seed(appendRecord(s.text[:0], record), seed)
		if record.TimeUnixNano != 0 {
			r.Unstamped = xxh3.Hash128Seed(appendValue(s.place, record.Body), seed)
		}
	}
	return r
}

// deepest bounds how far messages may nest.
const deepest = 64

// mostParts bounds the messages of a body. Each can take two bytes there, and hundreds once it is decoded.
const mostParts = 8 * MostRecords

// mostLineBytes bounds the lines that are made of a body. Escapes and numbers can be far longer there.
const mostLineBytes = 4 * MostBytes

// The numbers of two fields of an AnyValue.
const stringValue, bytesValue protowire.Number = 1, 7

var anyValue = (*common.AnyValue)(nil).ProtoReflect().Descriptor()

// prepare counts the messages in one of protobuf, up to any damage. It also relabels as bytes each string
// value that is not UTF-8, which the decoder would refuse. A collector sends one for a URL in Latin-1.
func prepare(message []byte, kind protoreflect.MessageDescriptor, depth int) int {
	parts := 1
	for depth > 0 && parts <= mostParts {
		number, wireType, tagBytes := protowire.ConsumeTag(message)
		_, _, fieldBytes := protowire.ConsumeField(message)
		if fieldBytes < 0 {
			break
		}
		if field := kind.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil {
			inner, _ := protowire.ConsumeBytes(message[tagBytes:])
			if field.Message() != nil {
				parts += prepare(inner, field.Message(), depth-1)
			} else if kind == anyValue && number == stringValue && tagBytes == 1 && !utf8.Valid(inner) {
				message[0] = byte(protowire.EncodeTag(bytesValue, wireType))
			}
		}
		message = message[fieldBytes:]
	}
	return parts
}

func appendRecord(line []byte, record *logs.LogRecord) []byte {
	line = appendObject(append(line, `{"attributes":`...), record.Attributes)
	if record.TimeUnixNano != 0 {
		line = strconv.AppendUint(append(line, `,"timestamp":`...), record.TimeUnixNano, 10)
	}
	if record.GetBody().GetValue() != nil {
		line = appendValue(append(line, `,"message":`...), record.Body)
	}
	return append(line, '}')
}

// appendObject sorts the fields, since a collector may keep them in no order.
func appendObject(line []byte, fields []*common.KeyValue) []byte {
	slices.SortStableFunc(fields, func(a, b *common.KeyValue) int { return cmp.Compare(a.Key, b.Key) })
	line = append(line, '{')
	for i, field := range fields {
		if i > 0 {
			line = append(line, ',')
		}
		line = appendValue(append(appendText(line, field.Key), ':'), field.Value)
	}
	return append(line, '}')
}

func appendValue(line []byte, value *common.AnyValue) []byte {
	switch v := value.GetValue().(type) {
	case *common.AnyValue_StringValue:
		return appendText(line, v.StringValue)
	case *common.AnyValue_BytesValue:
		return appendText(line, string(v.BytesValue))
	case *common.AnyValue_IntValue:
		return strconv.AppendInt(line, v.IntValue, 10)
	case *common.AnyValue_DoubleValue:
		return appendText(line, strconv.FormatFloat(v.DoubleValue, 'f', -1, 64)) // JSON has no number for NaN
	case *common.AnyValue_BoolValue:
		return strconv.AppendBool(line, v.BoolValue)
	case *common.AnyValue_KvlistValue:
		return appendObject(line, v.KvlistValue.GetValues())
	case *common.AnyValue_ArrayValue:
		line = append(line, '[')
		for i, element := range v.ArrayValue.GetValues() {
			if i > 0 {
				line = append(line, ',')
			}
			line = appendValue(line, element)
		}
		return append(line, ']')
	}
	return append(line, "null"...)
}

func appendText(line []byte, text string) []byte {
	quoted, err := jsontext.AppendQuote(line, text)
	if err == nil {
		return quoted
	}
	return append(convertUTF8(append(line, '"'), []byte(text), func(run []byte) []byte {
		quoted, _ := jsontext.AppendQuote(nil, run)
		return quoted[1 : len(quoted)-1]
	}), '"')
}
