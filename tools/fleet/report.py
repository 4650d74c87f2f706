def write_report(): "x"
