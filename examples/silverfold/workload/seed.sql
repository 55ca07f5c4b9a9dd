SET synchronous_commit = off;
SET jit = off;

INSERT INTO "user"
SELECT uid(u), 'user' || u || '@example.org', name_of(draw(u, 10)) || ' ' || u FROM generate_series(:part, users() - 1, :parts) u;

INSERT INTO user_metadata
SELECT uid(u), 'preferences', jsonb_build_object('ratings', u % 3 = 0, 'avatar', word(draw(u, 11))) FROM generate_series(:part, users() - 1, :parts) u;

INSERT INTO user_quota
SELECT uid(u), CASE WHEN u % 5 > 0 THEN 200000000000 END, assets(u) * 3500000::bigint FROM generate_series(:part, users() - 1, :parts) u;

INSERT INTO partner
SELECT uid(u), uid(u # 1), draw(u, 12) < 0.7 FROM generate_series(:part, users() - 1, :parts) u WHERE u % 4 < 2;

INSERT INTO "group"
SELECT key('household', h, 0), 'Household ' || h FROM generate_series(:part, users() / 4 - 1, :parts) h
UNION ALL
SELECT key('club', c, 0), initcap(word(draw(c, 13))) || ' club ' || c FROM generate_series(:part, clubs() - 1, :parts) c;

INSERT INTO group_member
SELECT unnest(ARRAY[key('household', u / 4, 0), key('club', club_of(u), 0)]), uid(u) FROM generate_series(:part, users() - 1, :parts) u;

INSERT INTO folder
SELECT key('folder', u, f), uid(u), key('folder', u, parent), name
FROM generate_series(:part, users() - 1, :parts) u,
     (VALUES (0, NULL, 'Photos'), (1, 0, 'Family'), (2, 1, 'Holidays'), (3, 0, 'Club')) t (f, parent, name);

INSERT INTO folder_closure
SELECT key('folder', u, above), key('folder', u, below)
FROM generate_series(:part, users() - 1, :parts) u,
     (VALUES (0, 0), (1, 1), (2, 2), (3, 3), (0, 1), (0, 2), (0, 3), (1, 2)) t (above, below);

INSERT INTO folder_share
SELECT key('share', u, 1), key('folder', u, 1), 'group', key('household', u / 4, 0), 'editor'::share_role
FROM generate_series(:part, users() - 1, :parts) u
UNION ALL
SELECT key('share', u, 2), key('folder', u, 2), 'user', uid(friend(u, 1)), 'viewer'
FROM generate_series(:part, users() - 1, :parts) u WHERE u % 3 = 0
UNION ALL
SELECT key('share', u, 3), key('folder', u, 3), 'group', key('club', club_of(u), 0), 'viewer'
FROM generate_series(:part, users() - 1, :parts) u WHERE publishes(u);

INSERT INTO asset
SELECT key('asset', u, k), uid(u), CASE WHEN draw(u, k, 14) < 0.08 THEN 'VIDEO' ELSE 'IMAGE' END::asset_type,
       CASE WHEN draw(u, k, 15) < 0.93 THEN 'timeline' WHEN draw(u, k, 15) < 0.99 THEN 'archive' ELSE 'locked' END::asset_visibility,
       'IMG_' || lpad((assets(u) - k)::text, 5, '0') || CASE WHEN draw(u, k, 14) < 0.08 THEN '.MOV' ELSE '.HEIC' END,
       substr(sha256(uuid_send(key('asset', u, k))), 1, 20), uuid_send(key('thumb', u, k)), draw(u, k, 16) < 0.06,
       taken(u, k), taken(u, k), CASE WHEN draw(u, k, 17) < 0.02 THEN past(0.016 * draw(u, k, 18)) END
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, assets(u) - 1) k;

INSERT INTO asset_exif
SELECT key('asset', u, k), ('{Apple,Google,Samsung,Canon,FUJIFILM}'::text[])[1 + u % 5], 'Model ' || u % 17, 4032, 3024,
       1000000 + floor(5000000 * draw(u, k, 19)), 1.8 + 0.2 * (k % 9), 50 * (1 + k % 16),
       CASE WHEN located THEN 40 + 20 * draw(u, k / 12, 20) + 0.01 * draw(u, k, 21) END,
       CASE WHEN located THEN -5 + 25 * draw(u, k / 12, 22) + 0.01 * draw(u, k, 23) END,
       CASE WHEN located THEN city_of(draw(u, k / 12, 20)) END,
       CASE WHEN draw(u, k, 24) < 0.1 THEN prose(u, k, 25, 5) ELSE '' END, CASE WHEN draw(u, k, 26) < 0.1 THEN 1 + k % 5 END
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, assets(u) - 1) k,
     LATERAL (SELECT draw(u, k, 27) < 0.7 AS located) l;

INSERT INTO album
SELECT key('album', u, a), uid(u), key('folder', u, ('{1,2,NULL,0,3}'::int[])[1 + a]), initcap(prose(u, a, 28, 2)),
       photo_in(u, a, 0), taken(u, album_start(u, a)), CASE WHEN a = 3 AND draw(u, 29) < 0.1 THEN past(0.01) END
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, 4) a;

INSERT INTO album_asset
SELECT key('album', u, a), key('asset', u, k), taken(u, k)
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, 4) a,
     generate_series(album_start(u, a), album_start(u, a) + album_size(u, a) - 1) k
UNION ALL
SELECT key('album', u, 0), key('asset', relative(u, j), k), taken(relative(u, j), k)
FROM generate_series(:part, users() - 1, :parts) u, generate_series(1, 3) j, generate_series(j, 24, 4) k;

INSERT INTO album_user
SELECT key('album', u, 2), uid(friend(u, j)), CASE WHEN j = 1 THEN 'editor' ELSE 'viewer' END::share_role
FROM generate_series(:part, users() - 1, :parts) u, generate_series(1, 3) j;

INSERT INTO activity
SELECT key('activity', u, a * 1000 + j), key('album', u, a), CASE WHEN j % 5 > 0 THEN photo_in(u, a, draw(u, a * 1000 + j, 30)) END,
       uid(CASE a WHEN 2 THEN friend(u, 1 + j % 3) WHEN 4 THEN u ELSE relative(u, j) END),
       CASE WHEN j % 2 = 0 THEN prose(u, a * 1000 + j, 31, 6) END, j % 2 = 1, past(0.3 * draw(u, a * 1000 + j, 32))
FROM generate_series(:part, users() - 1, :parts) u, unnest('{0,1,2,4}'::int[]) a,
     generate_series(1, least(500, album_size(u, a) / 4)) j
WHERE a < 4 OR publishes(u);

INSERT INTO person
SELECT key('person', u, p), uid(u), CASE WHEN p < 6 THEN name_of(draw(u, p, 33)) ELSE '' END,
       CASE WHEN p < 2 THEN date '1960-01-01' + floor(22000 * draw(u, p, 34))::int END, p = 9
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, 9) p;

INSERT INTO asset_face
SELECT key('face', u, k * 2 + j), key('asset', u, k),
       CASE WHEN draw(u, k * 2 + j, 35) < 0.85 THEN key('person', u, floor(10 * power(draw(u, k * 2 + j, 36), 2))::int) END,
       floor(3500 * draw(u, k * 2 + j, 37)), floor(2500 * draw(u, k * 2 + j, 38))
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, assets(u) - 1) k, generate_series(0, 1) j
WHERE draw(u, k, 39) < 0.4 / (1 + 2 * j);

INSERT INTO tag
SELECT key('tag', u, t), uid(u), word(draw(u, t, 40)) || '/' || 2022 + t FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, 3) t;

INSERT INTO tag_asset
SELECT key('asset', u, k), key('tag', u, floor(4 * power(draw(u, k, 41), 2))::int)
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, assets(u) - 1) k WHERE draw(u, k, 42) < 0.15;

INSERT INTO notification
SELECT key('notification', u, j), uid(u), 'New photos in ' || prose(u, j, 43, 2), jsonb_build_object('albumId', key('album', relative(u, j), 0)),
       CASE WHEN j > 1 THEN past(0.01 * j) END, past(0.01 * (j + draw(u, j, 44)))
FROM generate_series(:part, users() - 1, :parts) u, generate_series(0, 7) j;
