INSERT INTO board SELECT n, 0, repeat('Be kind. ', 400) FROM generate_series(:part, 2, :parts) n;
INSERT INTO thread SELECT n, n % 3, n, 'thread ' || n FROM generate_series(:part, 29, :parts) n;
