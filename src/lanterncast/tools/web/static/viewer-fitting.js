// Making text fit the room that it has.

const LEAST_PX = 10;
const SHRINK = 0.94;

// Shrinks the box's letters until it `fits`, and says whether it does.
export function shrink(box, fits) {
  box.style.fontSize = "";
  let px = parseFloat(getComputedStyle(box).fontSize);
  while (!fits() && px > LEAST_PX) box.style.fontSize = `${(px = Math.max(LEAST_PX, px * SHRINK))}px`;
  return fits();
}

// Returns a function that calls `fit` if the words or the room are not as they were at its last call.
export function refitter(box, room, fit) {
  const state = () => [box.textContent, room.clientWidth, room.clientHeight, innerHeight].join();
  let fitted = "";
  return () => {
    if (state() === fitted) return;
    fit();
    fitted = state();
  };
}
