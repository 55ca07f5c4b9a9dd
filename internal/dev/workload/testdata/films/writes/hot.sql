UPDATE banner SET n = n + 1;
