// The page's copy of one handheld's state, and the rendering that follows each change.

export const basePath = `/v1/handhelds/${encodeURIComponent(new URLSearchParams(location.search).get("as") || "default")}`;

export const state = {
  status: null,
  error: null, // why the handheld did not answer the latest status request
  contacts: [],
  jobs: [],
  outbox: [], // newest first
  positions: [],
  hasInboxGap: false,
};

const renderers = [];
let isRenderScheduled = false;

export function onChange(render) {
  renderers.push(render);
}

export function scheduleRender() {
  if (isRenderScheduled) return;
  isRenderScheduled = true;
  requestAnimationFrame(() => {
    isRenderScheduled = false;
    renderers.forEach((render) => render());
  });
}
