package paged

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/sim"
)

// heapSearch looks for a secret in all that a value refers to, and in slices' spare capacity. It does not enter
// the simulator, which has the disks, or the files' mappings. It cannot see closures, stacks or garbage.
type heapSearch struct {
	secret []byte
	seen   map[visit]bool
	found  []string // paths of fields
}

type visit struct {
	kind    reflect.Type
	address uintptr
	length  int
}

func (s *server) inHeap(secret []byte) []string {
	h := heapSearch{secret: secret, seen: map[visit]bool{}}
	h.walk(reflect.ValueOf(s.store), "store")
	return h.found
}

func (h *heapSearch) isNew(v reflect.Value, length int) bool {
	at := visit{v.Type(), v.Pointer(), length}
	seen := h.seen[at]
	h.seen[at] = true
	return !seen
}

func (h *heapSearch) walk(v reflect.Value, path string) {
	if !v.IsValid() || v.Type().PkgPath() == reflect.TypeFor[sim.Disk]().PkgPath() {
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Interface, kind == reflect.Pointer && h.isNew(v, 0):
		h.walk(v.Elem(), path)
	case kind == reflect.Struct:
		h.walkFields(v, path)
	case kind == reflect.Map && h.isNew(v, 0):
		for entry := v.MapRange(); entry.Next(); {
			h.walk(entry.Value(), path)
		}
	case kind == reflect.Slice && h.isNew(v, v.Cap()):
		h.walkElements(v.Slice(0, v.Cap()), path)
	case kind == reflect.Array:
		h.walkElements(v, path)
	}
}

func (h *heapSearch) walkFields(v reflect.Value, path string) {
	for i := range v.NumField() {
		field, name := v.Field(i), v.Type().Field(i).Name
		if field.Kind() == reflect.UnsafePointer && v.Type().PkgPath() == "sync/atomic" { // a Pointer[T] starts with a [0]*T
			field = reflect.NewAt(v.Field(0).Type().Elem().Elem(), field.UnsafePointer())
		}
		if name != "mapped" {
			h.walk(field, path+"."+name)
		}
	}
}

func (h *heapSearch) walkElements(v reflect.Value, path string) {
	var data []byte
	switch {
	case v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			h.walk(v.Index(i), path)
		}
	case v.Kind() == reflect.Slice || v.CanAddr():
		data = v.Bytes()
	default:
		for i := range v.Len() {
			data = append(data, byte(v.Index(i).Uint()))
		}
	}
	if bytes.Contains(data, h.secret) {
		h.found = append(h.found, path)
	}
}

func TestAnErasedOpeningLeavesTheHeap(t *testing.T) {
	for when, erase := range map[string]func(*server){
		"in the last epoch that ever comes": func(s *server) { s.commit(s.write(0, epoch.Erase, 1)) },
		"in a log that goes on":             func(s *server) { s.commit(s.write(0, epoch.Erase, 1)); s.live(3) },
		"in a sealed log": func(s *server) {
			s.sealing = true
			s.commit(s.write(0, epoch.Tombstone, 1))
			s.catchUp()
			must(0, s.store.Withhold(s.Context(), []epoch.LabelHash{hashOf(0)}))
		},
	} {
		t.Run(when, func(t *testing.T) {
			s := newServer(t, 3, 1)
			s.catchUp()
			defer s.stop()
			secret := s.write(0, epoch.Value, 1)
			opening := secret.Values[0].Opening
			s.commit(secret)
			if s.catchUp(); len(s.inHeap(opening[:])) == 0 {
				t.Fatal("the search misses an opening that has just been written")
			}
			erase(s)
			s.catchUp()
			s.world.Sleep(12 * time.Second)
			if fields := s.inHeap(opening[:]); len(fields) > 0 {
				t.Errorf("%v still have the opening", fields)
			}
		})
	}
}
