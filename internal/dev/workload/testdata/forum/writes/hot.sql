UPDATE board SET visits = visits + 1;
