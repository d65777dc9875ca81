package setup

import (
	"errors"
	"os"
	"os/user"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// asKeeper runs look with the packaged keeper's rights to files. It does nothing without root and the package.
func asKeeper(look func()) error {
	group, _ := user.LookupGroup(keepersGroup)
	if group == nil || os.Geteuid() != 0 {
		return nil
	}
	id, err := strconv.Atoi(group.Gid)
	if err != nil {
		return err
	}
	return asGroup(id, look)
}

// asGroup changes only this thread, and changes it back: to end it would signal its children.
func asGroup(id int, look func()) error {
	const nobody = 65534
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	groups, err := unix.Getgroups()
	if err != nil {
		return err
	}
	err = errors.Join(unix.Setgroups(nil), unix.Setfsgid(id), unix.Setfsuid(nobody))
	if err == nil {
		look()
	}
	return errors.Join(err, unix.Setfsuid(os.Geteuid()), unix.Setfsgid(os.Getegid()), unix.Setgroups(groups))
}
