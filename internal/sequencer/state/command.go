package state

import (
	"reflect"
	"slices"

	"keyferry.example/keyferry/api"
	"keyferry.example/keyferry/internal/model/epoch"
	"keyferry.example/keyferry/internal/platform/wire"
	"keyferry.example/keyferry/internal/transport/protocol"
)

// Command is one entry of the Raft log.
type Command interface {
	wire.Message
	apply(*State) Outcome
}

// Outcome is what came of a command. At most one field is set.
type Outcome struct {
	Refusal  error
	Verdicts *protocol.Verdicts
	Epoch    *epoch.Epoch
	// Head lacks its signature if it comes of Roots. The caller must then add it before the state is read or changed again.
	Head *epoch.Head
}

func refuse(code api.Code, format string, args ...any) Outcome {
	return Outcome{Refusal: api.Errorf(code, format, args...)}
}

// Apply carries out a committed command. The state keeps parts of it.
func (s *State) Apply(command Command) Outcome {
	if s.Halted != "" {
		return refuse(api.Halted, "%s", s.Halted)
	}
	return command.apply(s)
}

// kinds lists the commands by their number on disk. A new one goes last.
var kinds = []reflect.Type{
	reflect.TypeFor[*Submit](), reflect.TypeFor[*End](), reflect.TypeFor[*Roots](),
	reflect.TypeFor[*Steer](), reflect.TypeFor[*Sweep](), reflect.TypeFor[*Halt](),
	reflect.TypeFor[*StartReserving](), reflect.TypeFor[*Appoint](), reflect.TypeFor[*EndAndPad](),
	reflect.TypeFor[*StartClearing](), reflect.TypeFor[*Enrol](), reflect.TypeFor[*Release](),
	reflect.TypeFor[*ChangeVoters](), reflect.TypeFor[*Clear](),
	reflect.TypeFor[*Decide](), reflect.TypeFor[*Signed](),
}

// AppendCommand appends a command's encoding.
func AppendCommand(out []byte, command Command) []byte {
	return wire.Append(append(out, byte(slices.Index(kinds, reflect.TypeOf(command)))), command)
}

// ParseCommand is the inverse of AppendCommand. The result shares memory with in.
func ParseCommand(in []byte) (Command, error) {
	if len(in) == 0 || int(in[0]) >= len(kinds) {
		return nil, wire.ErrMalformed
	}
	command := reflect.New(kinds[in[0]].Elem()).Interface().(Command)
	return command, wire.Parse(in[1:], command)
}
