package doctor

import "golang.org/x/sys/unix"

// clockIsSynchronised asks the kernel. With no modes set, the call changes nothing.
func clockIsSynchronised() (bool, error) {
	state, err := unix.Adjtimex(new(unix.Timex))
	return state != unix.TIME_ERROR, err
}
