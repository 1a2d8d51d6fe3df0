package host

// Tether returns a Disk that works only while check passes. It checks before it opens, lists or changes anything.
// It also checks after each Sync, so nothing counts as saved in a folder that the next start would not find.
// Files that are open can still be read.
func Tether(disk Disk, check func() error) Disk { return &tethered{disk, check} }

type tethered struct {
	Disk
	check tether
}

type tether func() error

func (check tether) before(change func() error) error {
	if err := check(); err != nil {
		return err
	}
	return change()
}

func (check tether) after(sync func() error) error { return tether(sync).before(check) }

func (d *tethered) open(open func(string) (File, error), name string) (File, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	file, err := open(name)
	if err != nil {
		return nil, err
	}
	return &tetheredFile{file, d.check}, nil
}

func (d *tethered) Open(name string) (File, error)   { return d.open(d.Disk.Open, name) }
func (d *tethered) Create(name string) (File, error) { return d.open(d.Disk.Create, name) }
func (d *tethered) Sync() error                      { return d.check.after(d.Disk.Sync) }

func (d *tethered) Rename(from, to string) error {
	return d.check.before(func() error { return d.Disk.Rename(from, to) })
}

func (d *tethered) Remove(name string) error {
	return d.check.before(func() error { return d.Disk.Remove(name) })
}

func (d *tethered) List() ([]string, error) {
	if err := d.check(); err != nil {
		return nil, err
	}
	return d.Disk.List()
}

type tetheredFile struct {
	File
	check tether
}

func (f *tetheredFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.check(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *tetheredFile) Truncate(size int64) error {
	return f.check.before(func() error { return f.File.Truncate(size) })
}

func (f *tetheredFile) Sync() error { return f.check.after(f.File.Sync) }
