package store

import "reflect"

// A store's memory may follow its keys, and not its age. A key has a row of 33 bytes, its part of
// the index and of the tallies, and its text until the next checkpoint.
const fixedBytes, bytesPerKey = 128 << 10, 80

// closeAndWeigh closes the store, and checks all the memory that it held: the arrays outside
// the heap as far as they are written, and all that can be reached from it in the heap.
func (l *life) closeAndWeigh() {
	s := l.s
	if s == nil || s.closed {
		return
	}
	settle(s)
	s.mu.RLock()
	size := int(s.rows.slots())*(1+8*(2+s.rows.counters)) + 4*len(s.rows.index) + s.fresh.bytes()
	s.mu.RUnlock()
	s.Close()
	size += reachable(reflect.ValueOf(s), map[uintptr]bool{})
	l.noteMost("bytes of memory", size)
	l.noteMost("keys", l.mostKeys)
	if size > fixedBytes+bytesPerKey*l.mostKeys {
		l.Fatalf("it holds %d bytes of memory, and never had over %d keys", size, l.mostKeys)
	}
}

// reachable returns about the bytes that v refers to. It does not follow
// interfaces or functions, behind which are the test's file system and clocks.
func reachable(v reflect.Value, seen map[uintptr]bool) (size int) {
	switch v.Kind() {
	case reflect.String:
		return v.Len()
	case reflect.Pointer:
		if v.IsNil() || seen[v.Pointer()] {
			return 0
		}
		seen[v.Pointer()] = true
		return int(v.Type().Elem().Size()) + reachable(v.Elem(), seen)
	case reflect.Struct:
		for i := range v.NumField() {
			size += reachable(v.Field(i), seen)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			size += 2*int(key.Type().Size()+value.Type().Size()) + reachable(key, seen) + reachable(value, seen)
		}
	case reflect.Slice:
		size = v.Cap() * int(v.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		// The kinds before Array are plain numbers.
		for i := 0; i < v.Len() && v.Type().Elem().Kind() >= reflect.Array; i++ {
			size += reachable(v.Index(i), seen)
		}
	default:
	}
	return size
}
