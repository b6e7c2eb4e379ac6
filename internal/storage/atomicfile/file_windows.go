package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

const (
	// Windows refuses to replace a file while a reader or a virus scanner has it open.
	renameTimeout       = 2 * time.Second
	renameRetryInterval = 10 * time.Millisecond

	// dataAccess holds the rights that reveal or change a file's data, or that let their holder grant those.
	dataAccess = windows.FILE_READ_DATA | windows.FILE_WRITE_DATA | windows.FILE_APPEND_DATA | windows.WRITE_DAC |
		windows.WRITE_OWNER | windows.GENERIC_READ | windows.GENERIC_WRITE | windows.GENERIC_ALL
)

// publicGroups are the groups that every user of a machine or of a domain belongs to.
var publicGroups = []windows.WELL_KNOWN_SID_TYPE{
	windows.WinWorldSid, windows.WinAuthenticatedUserSid, windows.WinInteractiveSid, windows.WinBuiltinUsersSid,
	windows.WinBuiltinGuestsSid, windows.WinAccountDomainUsersSid,
}

func createExclusive(path string, mode fs.FileMode) (*os.File, error) {
	if mode&0o077 != 0 {
		return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	}
	handle, err := createPrivateHandle(path)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

func createPrivateHandle(path string) (windows.Handle, error) {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return 0, err
	}
	// Nothing is inherited (P). The user, the system (SY) and the administrators (BA) have full access (FA).
	descriptor, err := windows.SecurityDescriptorFromString(fmt.Sprintf("D:P(A;;FA;;;%s)(A;;FA;;;SY)(A;;FA;;;BA)", user.User.Sid))
	if err != nil {
		return 0, err
	}
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return 0, err
	}
	attributes := &windows.SecurityAttributes{SecurityDescriptor: descriptor}
	attributes.Length = uint32(unsafe.Sizeof(*attributes))
	return windows.CreateFile(name, windows.GENERIC_WRITE, 0, attributes, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL, 0)
}

func renameDurably(source, target string) error {
	sourceName, sourceErr := windows.UTF16PtrFromString(source)
	targetName, targetErr := windows.UTF16PtrFromString(target)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	for deadline := time.Now().Add(renameTimeout); ; time.Sleep(renameRetryInterval) {
		err := windows.MoveFileEx(sourceName, targetName, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH)
		if err == nil {
			return nil
		}
		isInUse := errors.Is(err, windows.ERROR_ACCESS_DENIED) || errors.Is(err, windows.ERROR_SHARING_VIOLATION)
		if !isInUse || time.Now().After(deadline) {
			return &os.LinkError{Op: "rename", Old: source, New: target, Err: err}
		}
	}
}

// SyncDirectory does nothing: Windows commits a file's directory entry when the file is synced.
func SyncDirectory(string) error { return nil }

// CheckPrivate fails if the access control list of the file at path opens it to one of publicGroups.
// A grant to a named user or group is the owner's decision, whatever the mode parameter says.
func CheckPrivate(path string, _ fs.FileMode) error {
	descriptor, err := windows.GetNamedSecurityInfo(path, windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION)
	if err != nil {
		return &fs.PathError{Op: "read the permissions of", Path: path, Err: err}
	}
	list, _, err := descriptor.DACL()
	if err != nil || list == nil {
		return fmt.Errorf("%s has no access control list, so every user can read it; move it to an NTFS volume", path)
	}
	for index := range uint32(list.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if err := windows.GetAce(list, index, &entry); err != nil {
			return &fs.PathError{Op: "read the permissions of", Path: path, Err: err}
		}
		if entry.Header.AceType != windows.ACCESS_ALLOWED_ACE_TYPE || entry.Mask&dataAccess == 0 {
			continue
		}
		if grantee := (*windows.SID)(unsafe.Pointer(&entry.SidStart)); slices.ContainsFunc(publicGroups, grantee.IsWellKnown) {
			return fmt.Errorf(`%[1]s is open to all users (group %[2]s); run: icacls "%[1]s" /inheritance:r /remove:g *%[2]s /grant:r "%%USERNAME%%:F"`,
				path, grantee)
		}
	}
	return nil
}
