// Which language a reader is given. It is the rule of model/languages.py, with the browser's copy of the same data.

const RIGHT_TO_LEFT = ["Adlm", "Arab", "Hebr", "Mand", "Nkoo", "Rohg", "Samr", "Syrc", "Thaa"];
const READ_AS = { nb: "no" };

const forms = new Map();
const formOf = (tag) => forms.get(tag) || forms.set(tag, newForm(tag)).get(tag);

function newForm(typed) {
  const tag = typed.toLowerCase().replace(/_/g, "-");
  const form = { tag, language: tag.split("-")[0] };
  try {
    const given = new Intl.Locale(tag);
    const { script, region } = given.maximize();
    const home = new Intl.Locale(given.language, { script }).maximize().region;
    Object.assign(form, { tag: `${given}`.toLowerCase(), language: given.language, script, region, isAbroad: region !== home });
  } catch (error) {} // the browser has no such data, or it is no tag
  return { ...form, language: READ_AS[form.language] || form.language };
}

const nearness = (reader, offer) =>
  1000 * (offer.script === reader.script) +
  100 * (offer.region === reader.region) +
  2 * offer.tag.length * `${reader.tag}-`.startsWith(`${offer.tag}-`) +
  (offer.isAbroad === reader.isAbroad);

export const isRightToLeft = (tag) => RIGHT_TO_LEFT.includes(formOf(tag).script);

// The nearest form of the first language that is on offer in any form.
export function matchLanguage(wanted, offered) {
  for (const tag of wanted.filter(Boolean)) {
    const same = offered.find((each) => each.toLowerCase() === tag.toLowerCase());
    if (same) return same;
    const reader = formOf(tag);
    const kin = offered.filter((each) => formOf(each).language === reader.language);
    if (kin.length) return kin.reduce((best, each) => (nearness(reader, formOf(each)) > nearness(reader, formOf(best)) ? each : best));
  }
  return null;
}
