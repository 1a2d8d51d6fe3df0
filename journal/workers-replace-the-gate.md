# Workers replace the gate
