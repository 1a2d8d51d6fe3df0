package local

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"keyferry.example/keyferry/internal/admin/deploy"
)

// specFile is the cluster file. Its presence marks a deployment as local. Once it is written it is the
// operator's, with their comments and their layout, so addresses that they leave out stay out of it.
const specFile = "local.toml"

// create makes a deployment from the folder's cluster file, which it first writes from shape if there
// is none. In that order, a run that is cut short leaves a folder that is known to be local.
func create(dir string, shape Shape, write writer) error {
	path := filepath.Join(dir, specFile)
	spec, err := deploy.ReadSpec(path)
	generated := errors.Is(err, fs.ErrNotExist)
	if generated {
		spec = shape.Spec()
	} else if err != nil {
		return err
	}
	if err := fillPorts(dir, spec); err != nil {
		return err
	}
	if generated {
		if err := deploy.AppointAuditors(dir, spec, deploy.Options{}); err != nil {
			return err
		}
		if err := deploy.WriteSpec(path, spec); err != nil {
			return err
		}
	}
	if err := markVersion(dir); err != nil {
		return err
	}
	err = write(dir, spec.AsTrial(), deploy.Options{})
	if err != nil && generated { // or the next run would ignore its corrected flags
		return errors.Join(err, os.Remove(path))
	}
	return err
}

// Change takes up the cluster file, with an edit, and rewrites the node folders. A node with no address
// keeps the one it has, or gets a free port. Running nodes follow within a second. It starts and stops none.
// If the edit changes anything the file is written afresh, and the one before is kept beside it.
func (c *Cluster) Change(edit func(*deploy.Spec)) error {
	return c.change(context.Background(), false, edit)
}

func (c *Cluster) change(ctx context.Context, stopped bool, edit func(*deploy.Spec), lost ...string) error {
	path := filepath.Join(c.Dir, specFile)
	spec, edited, err := readEdited(path, edit)
	if err != nil {
		return err
	}
	keepEdgeAddresses(spec, c.Edges())
	moved, err := assignPorts(c.Dir, spec, c.Layout(), stopped)
	if err != nil {
		return err
	}
	if err := deploy.Init(c.Dir, spec, deploy.Options{AskLogs: !stopped, Lost: lost, Context: ctx}); err != nil {
		return err
	}
	if edited {
		err = rewrite(path, spec)
	} else {
		err = deploy.ReplaceInSpec(path, moved)
	}
	_, errReload := c.Reload()
	return errors.Join(err, errReload)
}

func readEdited(path string, edit func(*deploy.Spec)) (spec *deploy.Spec, edited bool, err error) {
	written, err := deploy.ReadSpec(path)
	if err != nil {
		return nil, false, err
	}
	spec, err = deploy.ReadSpec(path)
	if err != nil {
		return nil, false, err
	}
	edit(spec)
	return spec, !reflect.DeepEqual(spec, written), nil
}

func rewrite(path string, spec *deploy.Spec) error {
	earlier, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".old", earlier, 0o600); err != nil {
		return err
	}
	return deploy.WriteSpec(path, spec)
}
