// Package poison spoils messages whose structs a coordinator reuses, so that a test fails if something has kept one.
package poison

import (
	"reflect"

	"google.golang.org/protobuf/proto"
)

// Messages gives each field of each message, which may be nil, a wrong value. What the fields pointed to stays as it is.
func Messages(all ...proto.Message) {
	for _, m := range all {
		holder := reflect.ValueOf(m).Elem()
		for i := 0; holder.IsValid() && i < holder.NumField(); i++ {
			switch f := holder.Field(i); {
			case !f.CanSet():
			case f.CanUint():
				f.SetUint(f.Uint() + 0x5a5a5a)
			case f.CanInt():
				f.SetInt(f.Int() + 0x5a5a5a)
			case f.CanFloat():
				f.SetFloat(-1)
			case f.Kind() == reflect.Bool:
				f.SetBool(!f.Bool())
			case f.Type() == reflect.TypeFor[[]byte]():
				f.SetBytes([]byte("poison"))
			default:
				f.SetZero()
			}
		}
	}
}
