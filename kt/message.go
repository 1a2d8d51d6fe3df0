package kt

// HeadMessage returns the bytes that a tree head's signature covers, for a key that is held outside this process.
func (c *Configuration) HeadMessage(size Size, root Hash) []byte { return c.treeHeadTBS(size, root) }

// EndorsementMessage is HeadMessage for SigningKey.Endorse.
func EndorsementMessage(message []byte) []byte { return append([]byte(endorsementMagic), message...) }
