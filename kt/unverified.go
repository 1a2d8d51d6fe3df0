package kt

// UnverifiedValue returns the value in a SearchResponse for the greatest version, or nil if that is cut short.
// It checks no proof, so a client may use it only to choose how to verify the response.
func (c *Configuration) UnverifiedValue(response []byte) []byte {
	in := reader{rest: response}
	if readNumber[uint8](&in) == headUpdated {
		readTreeHead(&in)
		if c.Auditor != nil {
			readAuditorHead(&in)
		}
	}
	readNumber[Version](&in)
	readOpening(&in)
	return readOpaque[uint32](&in)
}

// UnverifiedSize returns the size of the head with which a response begins, or zero if it names none.
func UnverifiedSize(response []byte) Size { return UnverifiedHead(response).Size }

// UnverifiedHead returns that whole head. It shares memory with the response.
func UnverifiedHead(response []byte) TreeHead {
	in := reader{rest: response}
	if readNumber[uint8](&in) != headUpdated {
		return TreeHead{}
	}
	return readTreeHead(&in)
}

// AppendBareHead appends the beginning of a response, which names a head and proves nothing.
func AppendBareHead(out []byte, head TreeHead) []byte {
	return appendTreeHead(append(out, headUpdated), head)
}
