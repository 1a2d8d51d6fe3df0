package lookup

func (s *Server) RaiseBudget(int64) {}
