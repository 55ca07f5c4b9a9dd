-- Each client has the shell with its timeline, a page of older photos, an album, a photo, and one other screen.
-- It opens its own albums, and those of its household, its friends and its club.
WITH publishers AS MATERIALIZED (
  SELECT club_of(u) AS club, array_agg(u ORDER BY u) AS who FROM generate_series(0, users() - 1) u WHERE publishes(u) GROUP BY 1
)
SELECT json_build_object(
  'claims', json_build_object('sub', uid(u)),
  'panes', json_build_object(
    'shell', json_build_array(json_build_object()),
    'months', (SELECT json_agg(json_build_object('from', past((j + 1) / 20.0), 'to', past(j / 20.0))) FROM generate_series(0, 7) j),
    'album', albums.entries,
    'photo', albums.entries,
    'edit', (SELECT json_agg(json_build_object('asset', key('asset', u, floor(assets(u) * power(draw(n * 8 + j, 60), 3))::int),
                                               'album', key('album', u, j % 4), 'tag', key('tag', u, j % 4)))
             FROM generate_series(0, 7) j),
    screen, (SELECT json_agg(CASE screen
               WHEN 'person' THEN json_build_object('person', key('person', u, j))
               WHEN 'tagged' THEN json_build_object('tag', key('tag', u, j % 4))
               WHEN 'folder' THEN json_build_object('folder', key('folder', relative(u, j), 1 + j / 4))
               WHEN 'map' THEN json_build_object('south', 40 + 2.5 * j, 'north', 47.5 + 2.5 * j, 'west', -5.5, 'east', 12.25 + j)
               WHEN 'search' THEN json_build_object('pattern', '%' || CASE WHEN j < 3 THEN left(city_of(draw(n * 8 + j, 61)), 4)
                                                                           ELSE word(draw(n * 8 + j, 61)) END || '%')
               ELSE json_build_object() END)
             FROM generate_series(0, 5) j)))
FROM generate_series(:first::bigint, :last) n, LATERAL (SELECT (n * 104729 % users())::int AS u) me,
     LATERAL (SELECT ('{person,favourites,folder,tagged,map,trash,search}'::text[])
                     [width_bucket(draw(n, 62), '{0,0.3,0.55,0.75,0.83,0.91,0.96}'::float8[])] AS screen) s,
     LATERAL (SELECT json_agg(json_build_object('album', key('album', owner, a), 'asset', photo_in(owner, a, draw(n * 16 + j, 63)))) AS entries
              FROM (SELECT j, CASE WHEN j < 4 THEN u WHEN j < 8 THEN relative(u, 1 + j % 3) WHEN j < 9 THEN friend(u, -1)
                                   ELSE coalesce((SELECT who[1 + floor(cardinality(who) * power(draw(n * 16 + j, 64), 3))]
                                                  FROM publishers WHERE club = club_of(u)), u) END AS owner,
                           CASE WHEN j < 4 THEN j % 3 WHEN j < 8 THEN j % 2 WHEN j < 9 THEN 2 ELSE 4 END AS a
                    FROM generate_series(0, 11) j) picks) albums
ORDER BY n;
