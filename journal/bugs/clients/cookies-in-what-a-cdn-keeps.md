# A response that a CDN keeps got cookies

- About: responses that only a CDN shares
- State: fixed
- Commit: 35eb77c8

**Found by** an independent test of the middleware's fixes, by a model.

Once `public, max-age=0` [got cookies](cookies-that-were-not-set.md), so did responses that say it to browsers, and give a CDN a life of its own. A CDN then stores none of them, or gives one user's token to others. All three clients looked only at `max-age` and `s-maxage`.

A response that is marked `public` now also counts as shared if it has `stale-while-revalidate` or `stale-if-error`, or a life in `CDN-Cache-Control`, a vendor's `...-Cache-Control`, `Surrogate-Control` or `Edge-Control`.

Each client's test of "a response that only a CDN keeps" shows it. A life that is set only in the CDN's own settings cannot be seen, so such a response needs `s-maxage`.
