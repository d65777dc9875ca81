package wire

import "encoding/binary"

// PackSet encodes numbers that strictly rise, up to MaxN, as pairs encode their positions. No numbers take no bytes.
func PackSet(set []uint64) []byte {
	if len(set) == 0 {
		return nil
	}
	gap := func(i int) uint64 {
		if i == 0 {
			return set[0]
		}
		return set[i] - set[i-1] - 1
	}
	order := bestOrder(len(set), gap)
	w := bitWriter{out: binary.AppendUvarint(make([]byte, 0, 8+len(set)*(order+3)/8), uint64(len(set)))}
	w.write(uint64(order), 6)
	for i := range set {
		w.code(gap(i), order)
	}
	w.write(0, 7)
	return w.out
}

// UnpackSet decodes at most so many numbers, each below limit.
func UnpackSet(data []byte, limit uint64, most int) ([]uint64, error) {
	if len(data) == 0 {
		return nil, nil
	}
	count, header := binary.Uvarint(data)
	if header <= 0 || count > uint64(min(most, 8*len(data))) {
		return nil, ErrPairs
	}
	r := bitReader{in: data[header:]}
	set, order, next := make([]uint64, count), int(r.read(6)), uint64(0)
	for i := range set {
		set[i] = next + r.code(order)
		next = set[i] + 1
		if order > maxOrder || r.failed || r.at > 8*len(r.in) || set[i] >= limit {
			return nil, ErrPairs
		}
	}
	return set, nil
}
