package planted

// LosingPower returns the bug on nodes for which every crash is a power cut. A killed process
// loses nothing that the kernel has, so without this no missing sync can show on one machine.
//
// Each node notes how long a file was at its last sync, and cuts its files back to that when it
// starts. That is one of the outcomes of a real power cut. It loses no overwrite and no rename.
// Files are known by their inodes, so data folders must not be copied.
func (b Bug) LosingPower() Bug {
	b.Edits = append([]Edit{
		{"internal/host/os.go", `"sync"`, `"sync"; "strconv"; "syscall"`},
		{"internal/host/os.go", "return d.open(name, os.O_CREATE|os.O_EXCL)", `file, err := d.open(name, os.O_CREATE|os.O_EXCL)
			if err == nil {
				if info, err := file.(*osFile).Stat(); err == nil {
					noteSynced(info)
				}
			}
			return file, err`},
		{"internal/host/os.go", "type osFile struct {", syncedLengths + "type osFile struct {"},
		{"internal/admin/local/child.go", `"syscall"`, `"syscall"; "keyferry.example/keyferry/internal/host"; "keyferry.example/keyferry/internal/admin/deploy"`},
		{"internal/admin/local/child.go", "w := newWiring(nodeDir)", "host.LoseUnsynced(deploy.Data(nodeDir), nodeDir); w := newWiring(nodeDir)"},
	}, b.Edits...)
	return b
}

const syncedLengths = `
var notes string

func noteOf(info os.FileInfo) string {
	return filepath.Join(notes, "synced-"+strconv.FormatUint(info.Sys().(*syscall.Stat_t).Ino, 10))
}

func noteSynced(info os.FileInfo) {
	if notes != "" {
		os.WriteFile(noteOf(info), []byte(strconv.FormatInt(info.Size(), 10)), 0o600)
	}
}

func (f *osFile) Sync() error {
	info, err := f.Stat()
	if err = errors.Join(err, f.File.Sync()); err == nil {
		noteSynced(info)
	}
	return err
}

func LoseUnsynced(data, folder string) {
	notes = folder
	names, _ := Dir(data).List()
	for _, name := range names {
		info, _ := os.Stat(Dir(data).path(name))
		note, _ := os.ReadFile(noteOf(info))
		if size, err := strconv.ParseInt(string(note), 10, 64); err == nil && size < info.Size() {
			println("power cut:", name, "loses", info.Size()-size, "bytes")
			os.Truncate(Dir(data).path(name), size)
		}
	}
}

`
