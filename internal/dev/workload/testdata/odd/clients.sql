SET work_mem = '8MB';
SELECT json_build_object(
  'claims', json_build_object('sub', 'user ' || n, 'shops', json_build_array(shop(n), shop(n + 1))),
  'panes', json_build_object(
    'always', json_build_array(json_build_object()),
    'shop', (SELECT json_agg(json_build_object('shop', shop(n + i), 'order', (n + i) % shops() + shops() + 0.5))
             FROM generate_series(0, 1) i WHERE n % 5 > 0)))
FROM generate_series(:first, :last) n
WHERE n <= 60;
